# desks-1: short durations dig a false scar (open)

**Found** by a tester (a model). A fit of `scale` and `tau_close` to times and durations gave a scale of 0.69, for 1, in a disc where only the durations were short. It was trusted and "Converged".

**Cause.** Each field's regulariser had the weight that noise calls for, and that of `tau_close` was some thirty times that of `scale`. Uncoupling a patch sharpens its durations, so the cheap field stood in for the dear one.

**Tried, and undone** since it caused [wagers-1](wagers-1.md). With recorded repolarisation, a field that sets no speed was weighed no more than any fitted field that does (`Objective::pull_of_noise`).

| weight of `tau_close`, over the old one | scale in the disc, 3 seeds |
|---|---|
| 0.3 | 0.78 to 0.84 |
| 0.1 | 0.87 to 0.92 |
| 0.03, about the fix's | 0.92 to 0.94 |

**Test.** `desks/short_durations_dig_a_false_scar`, which is expected to fail.

**What that cost.** These were measured with a fixed factor near the fix's.
- Such fits needed more iterations: about 65 for 50 in the case. So they often ended with "Reached the limit of 50 iterations". All four of `bench/fit_durations.py disc --scar --seeds 10 11`, with maps and with 400 electrodes, did so; two had converged.
- In those four, the error left in `tau_close` rose from 0.16-0.22 to 0.19-0.26. That in the conductivity fell from 0.26-0.36 to 0.22-0.29.
- More noise gets into `tau_close`. With 100 points, 10 ms of noise and a `repolarisation_weight` that is 25 times too high, a uniform field is off by 5% in the mean and 16% at most, for 1%.

Even so the disc's scale was 7% low, because `tau_close` was still flattened: see [desks-2](desks-2.md).
