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
| a twin of each block, on its node (built) | Restriction and interpolation are local. Placement, saves, epochs and the ledger stay as they are, and the twin is the same class as a block | Small blocks: at full size 32 x 32 x 16 cells, which compute 1.6 times their own cells at k = 4, and exchange with up to 26 neighbours |
| a few machines, with blocks of their own (not built) | Blocks of 64^3 would compute 1.15 times their cells, and send 0.4 of the ghosts | A second placement and its recovery, and a gather and a scatter in each pass. The other machines idle or change hands every half minute |

By arithmetic, not by measurement: a coarse gradient of the full run is 8.4 million cells for 600 steps, about 50 core-seconds at 10 ns.
That is 0.9 s on 16 machines of 4 cores. On 128 the twins compute for 0.16 s, and the rest is 300 rounds of messages, so they
are the faster while a round takes under 2.5 ms. A separate grid would use fewer core-hours only if the idle machines found other work.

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
| 1.25 (taken) | 0.230, 0.2023, 0.2001 | 0.331, 0.2033, 0.2013 |
| 1.3 | 0.224, 0.2018, 0.2000 | 0.391, 0.2047, 0.2014 |

That saves one pass in four. Estimating the factor from each pass would need sums over two passes' times, and was not tried.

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
the points are too sparse to place an edge: with electrodes the passes alone gave 0.365 against 0.371. The price is high. Sharpening the round scar
took 25 more gradients, and the error was 0.228 after 4 iterations and 0.214 after 10. The exact descent begins with no pairs, and
rediscovers the smooth directions that the coarse grid knew. Using the coarse grid as its preconditioner is the next thing to try.

A stated objective gets no coarse grid. The study's passes ended 2 to 12% above the least loss, and exact steps from there were not reliably quicker.

## Between evaluations
- The optimiser's ops read one layer of ghosts but filled k. Now they fill one, which for a block of 128 x 128 x 64 is 0.24 of the
  bytes, in each of up to 200 sweeps.
- Screening a map spent about two thirds of its time in a k-d tree. Cells of a grid now look round themselves, and use the tree only where too few
  are near. With a few smaller savings, all work outside the kernel in four runs of the slab fell from 6.4 s to 3.0.
- What is left, in a profile of 7 exact iterations of two fields on one block of 128 x 128 x 64: 0.85 microseconds for each cell and
  evaluation, a third of it in the sweeps. The full run's gradient has some 50 for each cell. The sweeps' messages were not timed on a network.
- A save of a coarse step is left out while the last is still being written, so that no step waits for the fine fields' save.

## Misses
- `examples/ventricles.py` allows only a stride of 2, and its scar then calls for exact gradients. With one beat, a coarse gradient there has 0.13
  of an exact one's cell-steps, but takes 0.28 of its threads' time. The twins are about 28 x 34 x 51 cells and mostly empty, and a quarter
  of their time goes to ghosts. So the choice of a stride, which counts cell-steps, is too hopeful about seconds at a stride of 2.
  The example now stops after two passes. Its three beats were not run to the end, with or without the coarse grid.
- On the real atrial map the third pass raised the loss, and exact gradients ran to the limit of 50 iterations. The held-out residual was
  3.88 ms against 4.05, for 8% more cell-steps (one draw of the patches). The optical map is too small for a coarse grid.
- Restricting fitted fibres and cell parameters was not built. Both would need a stable step at their bounds on the coarse grid.
