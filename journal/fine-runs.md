# A fit's work on the job's own grid

## The problem
At full size a default fit spent 616 s on six forward runs, 84 s on its checks and 20 s on the trial of its stimuli. Its aim is 650 s in all. This page is about everything in such a fit that is not on [the coarse grid](coarse-fits.md).
All figures are a model's. Shares and cell-steps are counts. Seconds on four threads were taken on a busy machine.

A planted slab of 256 x 256 x 64 cells and 2,800 steps had these thread-seconds at 2b1f9e3f, on four threads:

| part | seconds |
|---|---|
| three runs between passes | 83 |
| the result's run | 62 |
| the coarse search | 25 |
| screening, measuring and preparing those four runs | 25 |
| the checks; their blurs | 18; 9 |
| the trial of the stimuli | 10 |

## A narrower band between the passes
Those runs had the band of a descent's trial steps, whose floor was 5e-9. But a pass is judged by gains of half a percent, and its anchor needs a time to a hundredth of a ms.
Each row is one run of the true tissue against its own map. The bounds moved that tissue a little, so the misfit of a wide band is 2.376e-5.

| floor | wait, and lengths, as factors | share of the cell-steps | misfit in 1e-5 | |
|---|---|---|---|---|
| 5e-9 | 0.74, 0.27 | 0.461 | 2.376 | before |
| 1e-4 | 0.5, 0.08 | 0.296 | 2.374 | |
| **1e-3** | 0.25, 0.01; or 0.12, 0.01 | **0.266** | 2.342 | taken, with 0.5 and 0.08, which give the same share |
| 1e-3 | 0.25, 0 | 0.246 | 2.342 | A tile would freeze beside cells that have not crossed, and could starve a front in a scar |
| 1e-2 | 0.5, 0.08 | 0.237 | 1.969 | The rule's check of the rims allows 100 floors, so it would check nothing |
| 3e-2 | 0.25, 0 | 0.205 | 4.417 | likewise |

The wait gains nothing, since a tile must also have a whole layer of crossed tiles round it. So the band is the narrowest that `width_for_trials()` already reached, in theory, and its premises are checked as before.
By [the law of the front's drift](band-width.md), a time is then off by 8e-5 of itself at most, on the finest cells. Models with no such law keep the wider band, and so does a fit that gives `fit.tolerance`.
The slab's first misfit moved by 7.5e-6 of itself, and that of a test's sheet by 1.3e-5. **So the default no longer keeps the history within 1e-5.**

The slab's runs fell from 5.4e9 cell-steps to 3.1e9. On the ventricles such a run has 0.071 of the dense one's, and the result's has 0.211.

## The checks' blurs
A blur of 1 mm takes 100 sweeps of a grid of 0.125 mm, and the check of the walls has four. They now run on the coarse grid, if the probes did and the blur is at least as wide as its spacing.
A coarse cell at a wall stands for less tissue, so the blur divides by that of the cells' volumes. In a window of the slab, the walls' regression gave 0.0213 for 0.0209, and the share of trusted cells was the same.

## What each gained
Runs are in seconds, on 32 threads of a guest whose host was busy. The builds took turns. A third turn timed out, with the host taking a third of the cores.

| job | part | without | with |
|---|---|---|---|
| planted, 11.8 million cells | a run between passes, by the band | 11.5, 10.2; 11.2, 10.3 | 8.7, 8.4; 7.3, 8.3 |
| | the halved stimuli's brief run, by the band | 1.2; 1.0 | 0.8; 0.7 |
| | the checks, by the blurs | 4.3; 3.6 | 2.5; 2.5 |
| | the result's run, which is the same | 15.9; 15.2 | 17.1; 15.2 |
| ventricles at 0.25 mm | the first run, by the band | 7.1; 5.6 | 6.3; 3.2 |

So 1.7 times fewer cell-steps took only 1.3 times less time on that slab. A thin band costs more for each cell, and the threads that share a block wait more.

These were not timed alone:

- **The trial of the stimuli** made over twenty passes over all cells for each site. It now makes its marks once for a beat, and three passes for a site.
- **The transfers between the grids** go by rows, with two products for a cell in place of eight. Cell operations choose their function once, and write in place.
- **The checks' steps are saved by time.** On the small slab they wrote 105 bytes for each cell.
- **No move follows a coarse pass.** The policy priced it by the whole pass, and by three more runs, even after the last one. It still moves after the first run.

`bench/fit_coarse.py` had six cases with two seeds each. The fields' errors were 0.995 to 1.007 times those before, and no case had more false cells.

## What was not done
| idea | why not |
|---|---|
| the result's run without the margin for equal bits | It computed 0.57 of the cell-steps for 0.62. That is too little for a weaker guard |
| the run at the limit of iterations as the result | A stopped fit has judged that pass in the narrow band. To have the same bits it would have to take the pass back, and the two could still rule otherwise near a threshold. It would save one narrow run, and only at the limit |
| ending a pass's run at the last recorded time | The planted map lasts to the run's end. The ventricles' ends at 85 of 100 ms, but the first guess is 4 ms off, and a point that is cut off counts as unreached |
| screening once | The second time is its only guard against a flipped bit. It takes 0.45 µs for each point, and its largest function has a fifth of that |
| fewer checksums of stored copies | They were not among the 70 largest entries of a profile on one node. No profile was taken on several |

The judging by patch is under 4% of the screening. The result's run of the slab has the same share as in release 0.6.0, 0.77.

## What stands in the way
- **The result's run** keeps twelve digits, so it has about three times the cells of a pass's run. It took 51 s of an eighth of the full size on seven machines, where the aim for the whole fit is 153.
  A pass that seems the last takes that band at once. In those twelve fits it guessed right four times and wrong seven, though five of those came before exact gradients, where it hardly counts.
- **Waiting.** In that eighth the threads were in the kernel for 30 to 50% of each run. Even the busiest machine worked for only 50 to 70% of any six seconds, so a better placement would gain little: the runs before and after a move took 34.2 s and 33.3.
  A round takes 33 ms, a machine has only a few blocks awake, and hosts and other threads took 6 to 15% of the cores. We take it that each such pause holds up all machines, but did not trace one.

## A stop at iteration 0
A checker had flagged a fit that was stopped at iteration 0, whose loss differed by 1e-14 from the first row of an undisturbed one. That is the result's run, which replaces the last row's misfit.
The rule is that it equals a fit with `iterations = 0`, and it does: both had one digest and one history, with a coarse grid and without. The checker makes no such fit for iteration 0.
