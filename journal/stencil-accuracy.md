# Steps, sources and gains for stencil models

## The problem

Stencil models had inherited the heart's defaults, and gave wrong results with exit code 0. In trials at dd6227b:

- The chosen step, 0.9 of the stable one, left an acoustic trace 85% off after 20 wavelengths at 10 cells in each.
- A source of 0.3 mm radius was twice as loud when it moved by half a cell.
- A recording scaled by 0.1 gave a fitted speed of 1,300 for 1,500 m/s.
- A plug-in that wrongly said it was linear gave a gradient of the wrong sign.

## The step

The leapfrog's phase error is `T w (w dt)^2 / 24`, so no fixed share of the stable step suits every run. The step is chosen from the
source's spectrum and the run's length, for an error of 2%. On that line it leaves 1.4%, and 1.5% at 20 cells a wavelength.
It does not depend on the speed unless the grid is poor, so a fit gets the step of the forward job that made its recording.

The same estimate, with the stencil's own dispersion, judges a grid or a given step. It is within a fifth of the measured error in
`tests/models/test_sources.py`. It takes the first arrival, not the whole run: by the formula, the whole run would put short sound jobs at
over 20% whose traces are 8% off. The limit of 15% is a choice between those and the 28% of the mildest fault seen.

A wrong guess: the spectrum first stopped at a quarter of the pulse's own frequency. On a line most of a short push lies below that, and
such a job was said to be 118% off. The spectrum now goes down to the run's length.

## Sources and receivers

Both use Lagrange's polynomial over the stencil's radius. That needs no deeper ghosts and no sine, and a radius of 1 is the
trilinear reading that hearts keep. Two other ways were weighed and not built: a windowed sinc, which needs its own width, and shares of
covered cells, which smooth the source to second order.

A disc of 0.4 mm radius, off the cells, gave these peaks:

| spacing, mm | 0.5 | 0.4 | 0.3 | 0.25 | 0.2 |
|---|---|---|---|---|---|
| cells whose centres it covers | 0.01423 | 0.02712 | 0.03636 | 0.02549 | 0.03255 |
| integrated shares | 0.02936 | 0.02935 | 0.02934 | 0.02934 | 0.02934 |

A shape smaller than a cell keeps one cell's strength, as jobs with a tiny radius expect. With the source and the receiver on cells,
a trace kept the bits of dd6227b.

## The gain

Each beat's gain is found by least squares at each evaluation, as its clock is, so the optimiser needs no change. Gains of 1, 2 and 1,000 gave
the same field, 0.44% off. It costs a little where data are sparse: from one source and 16 receivers, the median speed after 25 iterations
was 1,531.7 for 1,540, against 1,535.0 with the true gain given, and 1,537.6 after 100.

## A plug-in's claims

They are tried on the scalar step when the plug-in loads. Deriving linearity from types was weighed, but `chain` lets a model hide
anything from them. The radius can't be checked by asking for zeros beyond it, since the manual lets `weight` give anything there and the
test's own model does. So it is refused only if a larger radius makes the weights add up to 0. A first derivative that is cut short passes.

## The job's record

64 beats of 2,048 receivers overflowed the record's 4 MiB. A large job is now written with each distinct list once, and a Ricker wavelet by
its three numbers. Moving the lists into pieces would lift the limit, but the planner and every reader of traces need the receivers' places.
