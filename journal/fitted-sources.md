# Fitting the pacing sites

## The problem
A site 3 mm off gave a true field in 3 of 10 seeded sheets (`bench/fit_truth.py wrong-site`), and a camera's view often holds no site.
The sharp sphere has no derivative by its place or time: it covers a cell or not, and is on at a step or not.

## The gradient
The forcing is a linear input, so the loss's derivative by it is the voltage's adjoint. Each block keeps two sums for each cell that a
source paces: the adjoint times the pulse, and times the pulse's slope. At the end of the beat it chains them to the source's six numbers.

- Sums for each cell have the steps' order whatever the threads. One sum for each source would have needed exact addition in the inner loop.
- Ghosts count too, since deep ghosts are forced as well and each holds a part of its owner's adjoint. So no exchange was added.
- The numbers are a short register, and so is a block's part of their gradient. Beats, teams, saves, the coarse grid and `verify` then
  treat them as they treat fields. Returning the gradient as a reverse pass's sums would have cost each coarse step another stage.
- The optimiser holds the numbers itself, and adds their products to the blocks' (`fit/source_memory`).

On five jobs (overlapping sources, entry by an edge and a corner, a source on the corner of eight blocks, a ring, sleeping tiles) the
gradient matches the reference and the tangent run to 1e-12. On one each it matches the dense run to 1e-12, and central differences to 1e-5.

## A front from outside
Padding the grid would have changed every array's shape, and left the fit a margin of tissue with no data. A free time for each edge
cell needs a regulariser of its own. Neither was built. Instead the sphere's distance is measured along the ray *inside* the grid, which
turns a sphere into a layer along the wall as its centre leaves, and the onset follows the ray.

**Wrong guess: that descent would carry a site out.** From the corner of a window whose true site lay 8.5 mm outside, it moved 0.01 mm in
50 iterations, and the field ran from 0.92 to 2.5 of the truth. A source just outside explains a flat front worse than one on the edge.
So cones are fitted on the client first. With a free ellipse for the tip inside, that test did not fire either: an ellipse from the corner passes
for a far front. It now takes from the job whatever the job says of the anisotropy. The field then ran from 0.99 to 1.03.

Where the anisotropy is fitted, the cones' linear terms are only nearly an ellipse, and a true site at a corner was moved 6 mm out. In such false
cases the best tip lay within 2.1 mm and lowered the RMS residual by a factor of 1.3 at most; true ones lay 3.8 mm off or more, and gave 2.8 or more. So there the
tip must lie two radii off, or halve the residual. The source then takes the round cone that fits the times along the wall, since a round
cone through all the early points put two true ones back inside.

A sphere's front is no cone in anisotropic tissue: it starts round, so from a wall it looks as flat as one from outside. Hence the sphere's own front
is tried inside too. On 160 scarred sheets with ratios of 0.15 to 1 and noise of 0.02 to 0.5 ms, half with the true site given within 2 mm of a wall and half with it 2 to 6 mm outside:

| inside | true sites moved out, of 80 | entering fronts missed, of 80 |
|---|---|---|
| a cone | 10 | 0 |
| or a sphere, up to half a radius outside | 5 | 3 |
| or a sphere, within the grid | 5 | 1 |
| **the same, also with the ratio to the power 1.1** | 4 | 1 |

The last three rows were chosen on those sheets. A false move raised the field's RMS error from about 0.09 to 0.13, and the one miss from 0.12 to 0.18, so the threshold stays low.

The layer's cells are late at the wall and early within. With the true centre and speed, on ten sheets (h from 0.25 to 0.75 mm):

| layer's radius, amplitude | RMS error of the times, ms | worst near the wall, ms |
|---|---|---|
| 1.5 mm, 0.5 (the sphere's own; 9c453df) | 0.11 to 0.21 | 1.2 to 2.7 |
| 0.75 mm, 1 | 0.06 to 0.30 | 0.4 to 1.5 |
| 0.5 mm, 1 | 0.04 to 0.30 | 0.3 to 1.1 |

Thin layers are better except on coarse grids, so the layer thins towards one cell, by 70%. That alone was not enough:

| `site-outside`, seeds 0 to 19 | hold |
|---|---|
| the layer's times count in the loss | 15 |
| they are left out, as those at any stimulus are | 19 |
| and a tip counts as outside from half a radius on, not a whole one | 20; `edge-site` stays at 20 |

The centre is poorly fixed where the front is nearly flat: two of ten new seeds put it 20 mm off, with a true field.
A slab's faces stay closed, since a front through one could give the electrodes on it any times, whatever the tissue.

## Finding sites
Minima of the recorded times, ranked by how long they last before they merge. A patch counts from its third point, which drops wrongly early
points with no estimate of the speed. It found the right number of sites in all 30 new sheets that had none given, with 1 to 3 each.

A found sphere of fixed size (9c453df) had a radius of 1.5 mm in a 7 mm optical map, and held-out patches were 0.74 ms off. With its radius fitted and
its points kept in the loss, they are 0.30 ms off. Its first radius came from diffusion during the pulse alone. For Aliev-Panfilov
cells, which fire slowly, that fit ended at half the true conductivity; the radius now follows the membrane's rate too.

## What it costs where the site was right
A noise-free sheet with two true sites (`bench/everyday_jobs.py`, `sheet-fit`). The shifts move the sources too, and stop when a step promises
under a share of the loss:

| | misfit after 12 iterations | after 20 | field's RMS error after 20 |
|---|---|---|---|
| pinned | 7.7e-7 | | 0.16% after 12 |
| share 0.002 (9c453df) | 1.9e-3 | 3.2e-5 | 0.41% |
| the same, forgetting the shifts' pairs | 1.9e-3 | 3.5e-5 | 0.59% |
| **share 0.05** | 1.3e-4 | 3.3e-5 | 0.74% |

At 0.002 the shifts spent all 12 iterations on making the sites explain a slow patch. Scars came out slightly better at 0.05 (error 0.28 against 0.29).
The soft sphere leaves a floor of about 6e-6 ms². On noisy sheets with the true site (`varied`, ten new seeds) a fit takes 30 gradients
in place of 28, for the same field.

In the real ventricles with 250 outer electrodes and 1 ms of noise (seed 1000), healthy tissue came out at 0.93 to 1.07, and a
scar at a Dice of 0.86, both with the site refined and with none given. A noise-free fit of two regions' fibres ends 0.27 degrees off, and under 0.1 if pinned.

A sphere of one cell's radius on a sheet covers 5 cells, and its source 3.8. At 1.1 times its threshold the fit ended at a residual of 1.5 ms, or was refused as not capturing.
With its amplitude raised by that ratio it reaches the noise, 0.055 ms, at 1.01 times the threshold. Spheres of 2 to 6 cells did so before.

A sphere of 20 mm that reaches 1 mm into a sheet becomes an entering front, and the field's error is 0.21, against 0.06 if pinned. Cutting its radius to 3.5 mm gave 0.29, and was dropped.

## Real maps: the loss to interpolation stays
RMS error on held-out patches, with every point scored, in ms:

| | pinned | refined | found | 12 found | 40 found | RBF |
|---|---|---|---|---|---|---|
| optical, mean of seeds 0 to 5 | 0.31 | 0.29 | 0.30 | | | 0.23 |
| atrium, seed 0 | 3.9 | not run | 4.0 and 4.2, in two builds | 4.2 | 3.8 | 2.8 |

So the sites were not the cause. What the search for one showed:

- **Optical.** The residual is smooth over a few pixels, and the default weight takes it for noise. With `noise = 0.03` the fitted
  residual falls from 0.16 to 0.10 ms, and the held-out error to 0.25. That is detail in the times, not evidence of a truer field.
- **Atrium.** Forty sites lower the fitted residual from 1.9 to 1.4 ms, and the cells on the upper bound from 3.6% to 0.04%. Yet the fit is worse than
  the RBF by about half everywhere: 2.6 against 1.8 ms within 1.5 mm of a fitted point, 4.5 against 3.5 beyond 3 mm, and in fast and slow
  regions alike. The model plus an RBF of its residual gives 2.9. So a front in an isotropic wall adds nothing to smoothness on this map.
  Whether the wall, the fibres or the annotations are at fault is not known.

The guess no longer matters much. On the optical map's first 18 rows, which do not hold the site, two guesses 1.5 mm apart and no guess all
put it outside, within 1.1 mm of each other, and their fields correlate at 0.99 or more. Pinned, the two leave 1.7 and 0.30 ms, against 0.08.
The centre is 3 to 4 mm beyond the true one, since the real front is flatter there than a cone.

With no site given, `examples/optical.py` puts it at (6.27, 0.39) mm, 0.4 mm from where the map is said to have been paced, and leaves 0.172 ms (0.200 on
held-out pixels). `examples/atrium.py` finds one site and leaves 1.87 ms (2.00).

## What moving every given site costs
A site that is given rightly is still smoothed and moved a little. So `value_and_grad` of a fit's job, which keeps the sharp sphere, no longer gives that
fit's misfit at its field: on one noise-free sheet it gave 3.6 times as much, and the same with `pinned = true` in both. Six tests had to pin their sites for
the same reason. A fit that keeps a given site unless moving it pays would mend both, and is not built.

## Starts before places
Two true sites in tissue of 2 m/s, with one delay of 10 ms given as 0, moved 7 and 10 mm, and the verdict advised flipping the map. The first stage moved the starts, the places and the whole field
together. Its steps made the tissue faster, until the sites only just captured, and every longer step was then rejected.

**Wrong guess: that holding the places would do.** With the places held and the field free, that fit stopped at a delay of 0.5 ms and a residual of 3.3 ms, with the conductivity 11% up.
With the starts alone it finds 9.98 ms, and leaves the sites within 0.07 mm. The first benchmark could not show the fault either: its sites captured easily, and 0.3.0 held 16 of 16.

`bench/fit_delays.py` now draws sites that only just capture. These are the fits that hold, and their mean number of evaluations:

| what moves first | delays given as 0, seeds 100 to 123 | delays known, seeds 200 to 215 |
|---|---|---|
| everything (0.3.0) | 17 of 24, in 30.3 | 15 of 16, in 16.9 |
| the starts and the whole fields (never committed; it differs by one condition in `with_only_starts`) | 23 of 24, in 23.4 | 16 of 16, in 17.8 |
| **the starts alone** | 23 of 24, in 21.5 | 16 of 16, in 17.1 |

The one that fails, seed 117, is a sheet of 13 mm with three sites that pace a third of it. It ends as it did in 0.3.0, with a verdict that reports a pattern.
A beat with one given site has no start to fit, so six fits of `varied` and `wrong-site` print the same figures as before.

Sites that were found have their starts from the recording. Fitting those alone first took `several-sites` (seeds 7000 to 7007) from 36.8 evaluations to 42.0, for the same fields.
So only a given site brings that stage about, and those fits take 36.8 again.
