# Less work on the coarse grid

## The problem
The coarse search was the largest part of every large fit: 137 of 203 s on the ventricles, and 845 of 1,946 s at full size. A prototype had promised most from a
stride of 3 with a widened front. The rule for every change was that the field's error may grow by 5% at most, with no more false trusted cells.

## The yardstick
`bench/fit_coarse.py` fits seeded cases on two builds. It gained fronts that meet, a curved wall with a scar, the same with 1,500 points, and a count of false trusted cells.
"Error" is the field's, as a share of the guess's. "Before" is 2b1f9e3f. The rules were tuned on seeds 1 and 2. Unless seconds are given, figures are counts from a loaded machine.

## What was kept
- **The step comes from the stability limit.** It used to come from the job's `dt`, which may be far shorter. It may now be three times the model's longest step, and not two.
  An explicit step slows fronts alike in all directions, so it moves no meeting. A plane front takes 4.3% longer at 0.2 ms and 6.7% at 0.3; ten Tusscher's takes 5.6% at 0.04 and 9.2% at 0.06.
- **A tile freezes 8 ms after its last crossing,** and not 16.
- **A descent ends when its anchor is spent,** that is once five iterations gain 1% of what the pass has, or 0.2% in the first pass. So the first pass needs no
  lower limit than the others. With 15 iterations it left so much that a third pass was needed only to see that nothing was left.

On `meeting`, each alone and over two seeds. Its `dt` is the default, so the stability limit was timed only in the prototype: the ventricles took 128 s for 213.

| change | cell-steps | runs | coarse evaluations | error |
|---|---|---|---|---|
| a step of 0.24 ms, for 0.2 | 0.94 | 1 | 1 | 0.996 |
| the shorter wait | 0.95 | 1 | 1 | 1.000 |
| the end of a descent | 0.79 | 0.78 | 0.88 | 1.013 |

Only the first descent keeps that end now, since [a large slab ended less true](fit-at-full-size.md#an-eighth-on-7-machines). The figures here are from before that. That end had another cost, which a new seed showed. Its second pass now gained so little that the passes ended, while the residuals still correlated by 0.019. Ten exact iterations followed,
for six times the cell-steps. So a pass that has halved such a pattern is followed by another, unless the field has sharp edges.

All together, as multiples of before, on seeds 3 and 4. `meeting` has seeds 1 to 7, and is the only row with that last rule. The cell-steps also have the gains of [the runs on the job's grid](fine-runs.md) and of the coarse tape.

| case | error | cell-steps | false trusted cells | exact iterations |
|---|---|---|---|---|
| `meeting` | 1.000 | 0.72 | 0 | 0 |
| `meeting-in-depth` | 0.969 | 0.77 | 0 | 0 |
| `slab` | 0.862 | 0.98 | 0 | 0 |
| `sparse-wall` | 1.002 | 0.61 | 0 | 0 |
| `thin-scar` | 0.997 | 0.94 | 0 | 49 for 45 |
| `electrodes` | 1.000 | 0.83 | 1,933 for 1,927 | 8 for 7 |
| `wall`, seeds 1 and 2 | 1.012 | 0.91 | 2 for 2 | 33 for 33 |

Single seeds are up to 1.06 times as wrong, where a fit saved a pass: `slab` 1 and `meeting-in-depth` 2, both with fronts that were still widened. The false cells of `electrodes` are all in its even seed, whose field varies
within the electrodes' distance. That fit does not converge on either build.

On 32 quiet cores, in one run each, the planted slab of 11.8 million cells took 89 s with these changes and 93 s without. It kept its four runs and its error of 0.96%.

## What lost
### A stride of 3
It is the prototype's largest lever, and it fails the rule. The ventricles' benchmark stops after three passes, and so does not show it. e8f8fd19 has this stride for sparse recordings, and the widening below.

| | stride 2 | stride 3, fronts 1.23 times as wide |
|---|---|---|
| `ventricles-fit` on 32 quiet cores, one run each: seconds, error | 113, 0.193, with the stable step alone | 72.5, 0.201 |
| `wall`, three iterations: error on two seeds | 0.181, 0.198 | 0.188, 0.206 |
| `wall`, default iterations: error | 0.132, 0.161 | 0.148, 0.183 |
| its runs and exact gradients | 28, 24 | 36, 34 |
| `sparse-wall`, seed 2: exact iterations, and cell-steps | 0, 4.0e9 | 18, 1.7e10 |

The stride can't depend on `iterations`, since a stopped fit must have a shorter one's bits.

So I tried to mend the exact descent that follows, on `wall` with seed 2. Nearly each of its steps is refused once, and taken at a seventh of its length. The points that are set aside
also flip between two lists, which spoils the optimiser's pairs.

| change to the exact descent | evaluations | error |
|---|---|---|
| none | 34 | 0.183 |
| a share of 0.7 of 1 / D, for 0.2 | 34 | 0.162 |
| 0.7, with a weaker high-pass | 29 | 0.186 |
| 1.2 | 20 | 0.192 |
| settling at a fifth of the gain | 94 | 0.175 |

The one good row looks like luck, and that share costs a thin scar 38 evaluations for 30. Keeping the spoilt pairs left the steps as short. A second level, with a stride of 2 after 3, was not tried.

### Widening the front
A diffusivity that is w² times as large makes any model's front w times as wide and as fast. So the coarse grid ran on a clock of its own, and only the anchoring and the sources converted times.
That should have allowed wider strides, but a wide front curves unlike the job's. On `meeting`, a stride of 6 with w = 1.5 left 0.289 ms after the first pass, against 0.226, and ended at 0.2022 against 0.2013.
A stride of 8 with w = 1.75 was stopped after four times the usual processor time. On `wall` at a stride of 3, w = 1, 1.25 and 1.5 left errors of 0.199, 0.197 and 0.200.
At the usual strides it makes no step longer, since diffusion limits that, and it lowered one test's trust from 0.74 to 0.68.

### Fewer iterations
The optimiser already kept its pairs between passes. On `meeting`:

| | coarse evaluations | error |
|---|---|---|
| a share of 1.4 of 1 / D, for 0.7 | 0.92 times | 1.007 times |
| a high-pass of 1.2 mm round the preconditioner | 0.89 | 1.015, and more seconds |
| one of 2 mm | quicker at first, then stalled 7% above the least loss | |
| half or twice the regulariser's stiffness in it, or 3 to 10 times its rounding | 64 to 67 for 68 | |
| a response of 1.15, for 1.05 | 0.97 | 1.04 |

I had guessed that total variation slows the descent, and the fourth row says that it does not. The misfit does, since a time sums the slowness along a ray. A filter along the rays was not built.

### Ending at the last recorded time
Runs of 0.95 of the job's length, for 1.2, took 6% off the ventricles' cell-steps at a stride of 3. That is all that this can gain there, and a whole map gains nothing. The offset is fitted and the guess may be
slow, so the end is known only after each anchoring. It would have to be saved, and the reverse pass would have to start early. That was not built.

## What is left
A default fit of a sharp scar spends its time in some 20 exact gradients, which none of this shortens. A smooth field's goes to its three or four runs on the job's grid.
