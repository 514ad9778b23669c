# A fit's steps on a coarse grid

## The problem
A default fit took 27 to 65 exact gradients, which is hours of the whole cluster at full size. A study in Python had found as good a field
for under 2 gradients' work, by descending on a coarser grid whose times are shifted to equal the exact ones after each of a few forward
runs. It had also tried an eikonal surrogate, which can't tell two fields apart (an error of 0.67 against 0.51), and the exact gradient
as a linear correction, which diverged. Those figures were read, not run again.

Below, "error" is the field's, as a share of a uniform field's, and work is in gradients' cell-steps. The rules were tuned on seed 1 of
`bench/fit_coarse.py`, and the manual has the figures for other seeds.

## Where the coarse grid runs

| option | for | against |
|---|---|---|
| a twin of each block, on its node (built first; 6b89bf8 has it) | Restriction and interpolation are local. Placement, saves and the ledger stay as they are | At full size a twin is 32 x 32 x 16 cells with 26 neighbours. The job's blocks had to be cut for it, and its tiles often could not sleep |
| twins with rounds of 8 steps (not built) | half the messages | 2.4 times their own cells to compute, and a third more bytes |
| groups of whole blocks (not built) | simple transfers | a prime count of blocks can't be grouped, and the cuts stay tied |
| a job of its own on few machines (not built) | the others could work for another job | a second placement and its recovery, every half minute |
| **blocks of its own, each inside one of the job's (built)** | It needs no placement, epoch or save of its own, and any block can be a host | An exchange between the grids for each transfer and each saved register. Three more lanes |

I chose twins by arithmetic that allowed a round 2.5 ms, and on 120 machines a round took 17: 5 s for a coarse gradient, and over half of
the fit's 869 s. The arithmetic had counted bytes and not packets. Blocks are [placed by phase](banded-larchmont.md), so a machine's four
twins had some 90 neighbours on other machines, and those machines spend 0.1 ms on a packet on a quiet day.

Fewer machines alone would not have helped. By the same figures, cubes of 64 cells on 30 machines send as many bytes each as four twins, and
compute for longer. What counts is the slowest machine's packets and bytes in a round:

| for a machine, at full size (computed) | packets | ghost values, if all are awake | cells |
|---|---|---|---|
| four twins | up to 104 | 150,000 | 66,000 |
| a cube of 64 | up to 26 | 192,000 | 262,000 |
| a column of 32 x 32 x 128 (taken) | up to 8 | 128,000 | 131,000 |

So the blocks are the cheapest cut by cells and ghosts, with a penalty for cutting all three axes. There are n / sqrt(cells in a coarse cell)
of them for a job of n, but no fewer than 16 or n, or one large machine's threads would idle. The driver picks the hosts in each epoch, evenly
over the nodes: fixed hosts would often share a machine. Each block saves the part of a coarse register that lies over it, so saves don't
depend on the hosts. I had also suspected the preconditioner's sweeps, which may number 200; on the coarse grid there are 3 to 6.

## Its band
The job's rule keeps twelve digits of a dense run, and a coarse tile is 4 to 8 mm wide, so little slept. The coarse grid now wakes a tile at
a floor 1e10 times as high, and freezes it a fixed 16 ms after its last crossing, whatever its neighbours do. A cell that takes longer than that
to follow its neighbour is lost to the coarse grid, and the exact run then judges the pass.

| | by the job's rule | by the rough one |
|---|---|---|
| Larchmont, 256 x 256 x 128: share of the coarse cell-steps | 0.85 | 0.39 |
| its loss after a pass | 0.02971262 | 0.02971261 |
| ventricles, two passes: all cell-steps, and the error | 1.14e11, 0.204 | 4.5e10, 0.204 |
| `electrodes`, seed 101: work, and the error | 16.7, 0.290 | 6.3, 0.291 |

The passes' own forward runs could use it too, for about half their cell-steps. Then the history would not be the exact model's, so they don't.
Rounding the coarse ghosts to 20 bits might halve their bytes again, and was not tried.

## What the coarse grid minimises
The study interpolated the coarse times to every recorded point at each step, which is work on the fine grid for each coarse gradient.
Here the residuals and weights are lumped on the coarse cells once in a pass, by the transpose of the interpolation. The coarse problem is
then an ordinary fit to a weighted map, whatever the recording was, and the existing optimiser runs on it unchanged. Lumping leaves the
gradient at the anchor as it is. It overstates the curvature of rough changes, which is on the safe side.

The optimiser keeps its pairs from pass to pass: it evaluates its last iteration again on the new recordings, which gives one pair of no length.

With the residuals taken as they are, each pass left about half of what could be fitted, and I had expected a fifth. The likely cause is that a
barely resolved front's speed depends more on the conductivity, so that the coarse grid needs too small a change. Asking it for more helped:

| the coarse grid's residuals over the exact ones | slab: RMS residual after passes 1, 2, 3 (noise 0.1998 ms) | sheet with a scar, well resolved |
|---|---|---|
| 1 | 0.271, 0.212, 0.2018 | 0.344, 0.208, 0.2016 |
| 1.25 (taken at first) | 0.230, 0.2023, 0.2001 | 0.331, 0.2033, 0.2013 |
| 1.3 | 0.224, 0.2018, 0.2000 | 0.391, 0.2047, 0.2014 |

That saves one pass in four. Estimating the factor from each pass would need sums over two passes' times, and was not tried.

## Where fronts meet
The anchoring corrects the coarse times, but not which front reaches a cell, and that [dug false scars](bugs/fullsize-1.md). To first order a grid slows a front as if
the diffusivity were less by a fixed multiple of the squared spacing. That takes far more from the slow direction. So the coarse grid now adds 0.0168 times the membrane's
fastest rate times the difference of the squared spacings, which is 0.016 S/m in the main job. The gradient is unchanged by a sum.

| plane fronts at 0.5 mm over those at 0.125 mm, with 0.28 and 0.07 S/m, in eight directions | fibres along an axis | at 22 degrees | at 45 |
|---|---|---|---|
| nothing added | 0.84 to 0.93 | 0.86 to 0.93 | 0.87 to 0.91 |
| 0.02 S/m | 0.94 to 0.98 | 0.94 to 0.99 | 0.94 to 0.99 |
| 0.03 S/m | 0.97 to 1.05 | 0.96 to 1.04 | 0.96 to 1.05 |

Only the spread matters, since a common factor moves no meeting. The constant was read from such runs of the default cell, and was not tried for others. Where `chi` or `cm` is a field,
nothing is added. The coarse times then respond about as the exact ones do, so the factor above fell from 1.25 to 1.05.

The tester's cure was to give no weight to coarse cells that the two grids reach from different sides. I built that too, at a cosine of 0.9; the commit "Keep the weight of coarse
cells whose fronts differ" removes it. It stops the scar, but leaves the wedge unfitted, and drops true data at every meeting.

| the case as a sheet | passes | their loss | the field's error, and its range |
|---|---|---|---|
| before (then 6 exact iterations) | 4 | 0.2816 | 0.047, 0.58 to 1.20 |
| no weight in the wedge (then 3) | 2 | 0.2846 | 0.052, 0.83 to 1.29 |
| **conductivity given back** | 2 | 0.2784 | 0.041, 0.83 to 1.19 |
| both | 2 | 0.2785 | 0.041, 0.83 to 1.19 |
| both, with a factor of 1.2 (then 3) | 2 | 0.2793 | 0.043, 0.83 to 1.20 |

On a sheet of 96 mm with turning fibres, both together left an error of 0.028, against 0.025 with the conductivity alone.

## The coarse tissue
Taking a coarse cell where any of its fine cells is tissue loses walls that lie within one layer, since an element needs two. Adding elements
only where cells are lost leaves slanted walls in pieces. So every coarse element that holds a fine cell is tissue. Walls are then about half
a coarse cell thicker, which the anchoring corrects. The nodes find that mask themselves, so nothing more is uploaded.

## When the passes end
What a pass expected and did not get predicts the next one's gain: as shares of the loss, 0.0138 and then 0.0168, 0.0027 and 0.0033,
0.022 and 0.014. So no further run is needed to see that a fit has converged, at 0.005.

My first rule went on with exact gradients only where neighbouring residuals still correlate. That finds thin scars, but not a round one:

| seed 1 | error: passes alone | exact gradients alone | correlation left | mean jump between coarse cells | error and work with the rule |
|---|---|---|---|---|---|
| smooth slab, one field | 0.287 | 0.316, for 40 | 0.003 | 0.08 | 0.287, for 2.1 |
| smooth slab, two fields | 0.647 | 0.648, for 42 | 0.006 | 0.10 | 0.647, for 2.1 |
| sheet with a round scar | 0.232 | 0.198, for 102 | 0.005 | 0.65 | 0.195, for 57 |
| sheet with a scar two coarse cells wide | 0.55 | 0.425, for 98 | 0.05 | | 0.459, for 70 |

A blurred edge hardly shows in the times, but it does in the field. So a mean jump of over 0.25 also leads to exact gradients, unless
the points are too sparse to place an edge: with electrodes the passes alone gave 0.365 against 0.371.
## Sharpening
The exact descent after the passes was no quicker than one from the guess, and a thin scar ended 6 to 10% worse. Its first step was refused
twice, and later ones gained 1e-5 each. A time sums the slowness along a path, so the misfit is stiffest for smooth changes, and L-BFGS takes its
scale from those, though the coarse grid has fitted them. So the estimate now has the filter 1 - a Blur on either side.

Forward runs and gradients until convergence, and the error, on sheets of 200 x 200 cells at a stride of 4. The blur's width is in coarse cells.

| a | width | share of 1 / D | a thin scar | a channel |
|---|---|---|---|---|
| exact gradients alone | | 0.7 | 55, 0.314 | over 62, 0.243 |
| 0 | | 0.7 | 52, 0.331 | 48, 0.236 |
| 0 | | 0.35 | 57, 0.322 | 45, 0.237 |
| 0.9 | 1; 3; 6 | 0.7 | 40, 0.310; 37, 0.315; 40, 0.328 | |
| 0.97 | 2 | 0.7 | over 52, 0.314 | |
| 0.8 | 2 | 0.35 | 31, 0.311 | 31, 0.232 |
| 0.9 | 2 | 0.15 | 27, 0.306 | 32, 0.230 |

I took 0.87, 2 and 0.2. Used after every hand-over (de5f33d), it harmed the real atrial map, where a pass fails while smooth changes are
still wanted: the loss ended at 3.89, against 3.45 without it and 3.47 by exact gradients alone. So it needs a last pass that gained under a tenth.
Handing the coarse grid's pairs to the exact descent was not tried.

## Two fields from one beat
The full-size fit left 0.82 and 0.60 of the guess's errors, and I doubted the coarse grid. On `adhex bench larchmont --kind fit --shape 128 128 64
--steps 2400` it left 0.79 and 0.73, and `--exact` left 0.80 and 0.74 with 20 times the cell-steps. Both reach the noise. One beat gives a cell
one speed, in one direction, which can't settle two conductivities.

A stated objective gets no coarse grid. The study's passes ended 2 to 12% above the least loss, and exact steps from there were not reliably quicker.

## Between evaluations
- The optimiser's ops read one layer of ghosts but filled k. Now they fill one, which for a block of 128 x 128 x 64 is 0.24 of the
  bytes, in each of up to 200 sweeps.
- Screening a map spent about two thirds of its time in a k-d tree. Cells of a grid now look round themselves, and use the tree only where too few
  are near. With a few smaller savings, all work outside the kernel in four runs of the slab fell from 6.4 s to 3.0.
- What is left, in a profile of 7 exact iterations of two fields on one block of 128 x 128 x 64: 0.85 microseconds for each cell and
  evaluation, a third of it in the sweeps. The full run's gradient has some 50 for each cell. The sweeps' messages were not timed on a network.
- A save of a coarse step is left out while the last is still being written, so that no step waits for the fine fields' save.

## The ventricles
One gradient of `examples/ventricles.py` takes dd6227b 2.9e10 cell-steps, so its 20 iterations take at least 6.1e11. Its manual gave an error of 0.30.

| | error | Dice | cell-steps | of dd6227b's |
|---|---|---|---|---|
| exact gradients alone, 20 iterations, sites pinned | 0.229 | 0.973 | 4.5e11 | 0.74 |
| two passes, sites pinned | 0.204 | 0.984 | 4.5e10 | 0.07 |
| **three passes, with the trust (the example)** | 0.194 | 0.986 | 7.0e10 | 0.11 |
| no limit: four passes and ten exact iterations, and then stopped | 0.149 | 0.992 | 3.4e11 | 0.56 |

So the passes match the exact fit at the example's former limit for well under a quarter. They don't match the field that sharpening reaches,
and an exact fit of 50 iterations, which was not run, may come near that too. A coarse cell-step of this thin wall still costs several times
a fine one, in ghosts, lists and tape: on a loaded machine the example took 0.29 of the first row's CPU time.

## At 18.9 million cells
`adhex bench larchmont --shape 384 384 128 --nodes 4 --threads 8` at 7f443a4, on an idle 32-core Zen 3 guest, where a gradient took 87.6 and 88.0 s and a forward run 21.7 and 21.8.
Each fit ran once, between the two gradients. By the progress lines its recording took about 20 s, which the third column leaves out. The aim was 4 gradients.

| `--kind fit` | seconds | in gradients | exact forward runs | coarse evaluations | share of the error left |
|---|---|---|---|---|---|
| `--fields 1` | 244 | 2.5 | 6 | 86 | 0.16 |
| `--fields 2` | 252 | 2.6 | 6 | 83 | 0.74 and 0.62 |

Both converged at a residual of 0.200 ms with no exact gradient, and their threads waited for half the time. No exact fit was run at this size, so these runs don't show that its field is no better.
On another guest an earlier commit's gradient took 68 and 75 s. With twins, one field took 191 s when a gradient took 94.

## Misses
- On the real atrial map the passes gain nothing in the end. Over two draws of the patches the held-out residual was 3.24 and 4.72 ms, against
  3.22 and 4.42 by exact gradients alone, for 1.07 and 0.96 of the cell-steps. The optical map is too small for a coarse grid.
- Restricting fitted fibres and cell parameters was not built. Both would need a stable step at their bounds on the coarse grid.
