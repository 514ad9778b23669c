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

## Not caught
- Times of a second wave from the first one's site, on its own clock, in a beat that also has receivers: they look like the first.
- A mirrored map whose site lies within about 3 mm of the mirror: it looks like a misplaced site. The fit's verdict shows the residual.
- Conductivities in mS/cm, or a large grid in cm with no recordings: the speeds that they make are possible.
- A clock error smaller than twice the front's travel to the nearest recorded point.
