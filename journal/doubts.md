# Doubts of cardiac jobs

## The problem
Ordinary input gave wrong results with exit code 0: ten Tusscher at 1 mm conducted at 0.23 m/s for 0.59, a map with -1 for "no time"
was fitted to its bound, and a wall one cell thick vanished. Notes existed for some of these, and one told a sound `sigma_l = 1.0`
to divide by 10. Each check judged one number.

## The speed's error
A table for each built-in model would not serve plug-ins or changed parameters, and the stiffness alone gives only a bound on a front's
width. So the client runs a cable of the job's own cells (`formats/doubts/membrane.cpp`). A plane front along an axis sees exactly
the three-point Laplacian, and its speed over `sqrt(D)` depends only on `h / sqrt(D)` and `dt`. The converged speed is taken at four cells
to the front's foot, `D / c`, on 96 cells.

| job | stated | found by whole runs |
|---|---|---|
| Mitchell-Schaeffer, 0.02 S/m, 0.25, 0.5 and 1 mm | 13%, 33%, stops | 12%, 32%, blocks |
| ten Tusscher, 0.133 S/m, 1 mm | 61% | 0.23 for 0.59 m/s |
| Niederer at 0.1 mm, along and across | 2.6%, 14% | P8 is 15% late |
| the ventricles at 0.5 mm; at 1 mm | 3.2%, 6.5%; 8.1%, 18% | not measured |

`adhex check` of the Niederer job takes 0.5 s with its cables, on a loaded machine.

## Before or after the run
The clock, marks and a second wave could be judged from the residuals, but `check` could then say nothing, and a fit's hours would be spent
first. They are judged before, from samples, with wide margins. Only capture and block need the run. Those are raised as the result is
fetched and not by the driver: the exit code is then 2, the reference shares the code, and a lasting cluster keeps the result for a user who
accepts it. The price is that `status` says `done`.

Fronts that still travel at the end are not doubted with a given offset, since the Larchmont run is such a job.

## False refusals
I drew 1,000 sound gradient jobs and fits on 200 sheets, cables and slabs, with scars, walls, one to three sites, 3 to 200 electrodes or maps,
noise, rounding, and guesses off by up to 2 times. The first rules refused 5. All had a wall in the mask: I had taken the straight distance
for the front's way, so times behind the wall looked like a late clock (3) or like tissue too slow for the grid (2). Those two rules now use only
points in sight of their site. Then no doubt refused any of the same 1,000. The rules were tuned on them, so that is no independent rate.

The real masks lose 163 of 1,158,062 cells (ventricles, 0.5 mm), 118 of 144,671 (1 mm) and 767 of 68,048 (the atrium), with no wall or bridge.

## A second search
Ninety more inputs on one sheet (headings, units, marks, masks, stimuli, layouts) found four that passed with a wrong answer, and one false refusal.

| input | before | now |
|---|---|---|
| a second wave from the same site, on its own clock | compared with the first wave | doubted: without receivers the later stimulus changes no time, so its user meant something else |
| a map scaled to run from 0 to 1 | fitted to the bound, 0.6 S/m for 0.2; it was 24 times too quick, and the limit was 25 | `units` |
| times in tenths of a ms | 0.05 S/m for 0.2, with 15% unreached, under the limit of 25% | `unreached-tissue`, before the run |
| a stimulus's radius in micrometres | all cells at 0.88 ms | `units` |
| eight steps of 0.05 ms, to try a large job | refused as seconds | runs |

## Mirror images, and `sigma_t` above `sigma_l`
A map mirrored about one axis is half out of order, as pure noise is, so the rule on fronts that run toward the stimuli missed most. The new
rule compares the recording with its seven mirror images. It asks two things of one: that its earliest points are 5 mm nearer to the
stimuli, and that it is much better ordered. The first spares a misplaced site, and the second a few wrong annotations.

I drew 70 sheets of 9 to 27 mm after writing the rule, with uneven tissue, a scar, anisotropy of up to 6, 0.5 ms of noise, and a map or 15 or
60 electrodes. Each was checked as a fit from an isotropic guess.

| recordings | cases | doubted by the old rule | now |
|---|---|---|---|
| sound, with the site 0, 2, 3 or 4 mm off | 280 | 0 | 0 |
| mirrored, which moves the site by over 7 mm | 85 | 17 | 77 |
| mirrored, by less | 55 | 0 | 4 |

Six of the eight misses had 15 electrodes. The real optical map passes, and both of its mirror images are doubted.

No muscle is quicker across its fibres, so `sigma_t` above `sigma_l` is a swap or a unit. The limit is 1.2 times, since Niederer's `sigma_t` in
mS/cm is only 1.3 times his `sigma_l` in S/m. But a fit of both, or a user's own optimiser, may end there honestly. Their fields have another
ratio in each cell, and that tells them from a user's numbers.

A fit in m/s wrote a `sigma_l` of 1.4 S/m for 0.9 m/s, and that very field was refused as mS/cm. By its value it is Niederer's 1.334 mS/cm. So a field in which most cells have a value of their own
is doubted only above 1.5 m/s. That lets a smooth field in mS/cm pass if its true speed is under 0.47 m/s. Asking whether a tenth of the value would suit the grid lost: it helps only on coarse grids.

Healthy muscle between two layers of 2 m/s was called a thin scar, since only the contrast counted. A cell that conducts as working muscle does is now no scar.

## Not caught
- Times of a second wave from the first one's site, on its own clock, in a beat that also has receivers: they look like the first.
- A mirrored map whose site lies within about 3 mm of the mirror: it looks like a misplaced site. The fit's verdict shows the residual.
- Conductivities in mS/cm, or a large grid in cm with no recordings: the speeds that they make are possible.
- A clock error smaller than twice the front's travel to the nearest recorded point.

## The conditions, in detail
| name | raised when |
|---|---|
| `coarse-grid` | a front in typical tissue is over 25% too slow or too fast: see choosing a spacing |
| `coarse-step` | `dt` causes that error; or it is unstable for a state other than the voltage |
| `thin-tissue` | the mask has tissue one cell thick, which is not simulated: over 5% of it, a wall of 25 cells, or a bridge with no way round it within 3 mm |
| | a scar is too thin to block: four cells in a row, or 1% of all, whose every element conducts ten times better than they do |
| `units` | `chi` times `cm` is 7 or more, and the conductivity does not make up for it |
| | a front's speed is below 0.04 or above 5 m/s; for a fit, everywhere inside its bounds |
| | `sigma_l` looks like mS/cm: over 1.2 S/m with the usual `chi` and `cm`, at over 0.8 m/s, unless the grid is a strand or the recordings bear it out |
| | `sigma_t` is 1.2 times `sigma_l` or more, and a fit's bounds can't undo it. If that ratio varies by cell, as in fitted fields, it takes 2 times, and fibres other than the default |
| | `threshold` is not between the voltage's rest and its peak |
| | the spacing looks like cm: 0.05 or less, with stimuli under 0.35 mm deep, no recordings or receivers, and a run over four times as long as a front needs |
| | the spacing is 10 mm or more; or it is far finer than a front, on a grid only a few fronts wide |
| | the run is shorter than an upstroke, unless it gives `steps` and a `dt` of 0.001 or more |
| | a sphere of 200 mm or more paces the whole grid, in a beat with no receivers |
| | recorded times make a speed 25 times off the tissue's, or 8 times and over 10 m/s; or half of it, from electrodes that would also fit the grid if they were in cm |
| | recorded traces lie far from the model's range of voltage, and their gain does not make up for it |
| `time-marks` | a number such as -1, 0, 9999 or -999.9 lies far from all other times, is heaped at an end of them, or stands among very different neighbours |
| | all times are equal. A map of one positive time, with a given offset, is taken as a target |
| `clock` | with an offset that is not fitted, the times nearest to the stimuli and in sight of them are over 4 ms late, even for a front half as fast, or 2 ms early |
| `repeated-activation` | a stimulus paces tissue that has recovered from an earlier one, and recorded times come after it, could have spread from its place, or have a fitted offset. In a beat with receivers, times that suit either wave count as the first's |
| `no-capture` | a stimulus would not excite even a lone cell, in a beat with no receivers |
| `unreached-tissue` | over 0.2% of the recorded times lie in parts of the mask that no stimulus touches |
| | with a fitted offset, the times span over twice the run |
| `moved-electrodes` | 2% of the electrodes or receivers lie over 2 mm outside the tissue, or half of them over 1 mm. On a grid coarser than 1 mm, count cells |
| | one lies beyond a periodic seam |
| `mask-values` | a mask or a region holds several labels, or fractions: see masks |
| `orientation` | fibres, a plain array beside a flipped image, or a square recording can be read two ways: see orientation |
| | recorded times fall with the distance from the stimuli, in over 70% of pairs of points |
| | a mirror image of the recording starts 5 mm nearer to the stimuli (on a small grid, a third of its diagonal), and its times rise with the distance far more regularly |
| `incomplete-file` | a table seems cut off, or HDF5 chunks were never written |
| `table-rows` | a line of a recording may or may not be a sample |
