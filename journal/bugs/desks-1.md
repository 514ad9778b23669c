# desks-1: short durations dug a false scar

**Found** by a tester (a model). A fit of `scale` and `tau_close` to times and durations gave a scale of 0.69, for 1, in a disc where only the durations were short. It was trusted and "Converged".

**Cause.** Each field's regulariser had the weight that noise calls for, and that of `tau_close` was some thirty times that of `scale`. Uncoupling a patch sharpens its durations, so the cheap field stood in for the dear one.

**Tried, and undone** since it caused [wagers-1](wagers-1.md). With recorded repolarisation, a field that sets no speed was weighed no more than any fitted field that does (`Objective::pull_of_noise`).

| weight of `tau_close`, over the old one | scale in the disc, 3 seeds |
|---|---|
| 0.3 | 0.78 to 0.84 |
| 0.1 | 0.87 to 0.92 |
| 0.03, about the fix's | 0.92 to 0.94 |

**What that cost.** These were measured with a fixed factor near the fix's.
- Such fits needed more iterations: about 65 for 50 in the case. So they often ended with "Reached the limit of 50 iterations". All four of `bench/fit_durations.py disc --scar --seeds 10 11`, with maps and with 400 electrodes, did so; two had converged.
- In those four, the error left in `tau_close` rose from 0.16-0.22 to 0.19-0.26. That in the conductivity fell from 0.26-0.36 to 0.22-0.29.
- More noise gets into `tau_close`. With 100 points, 10 ms of noise and a `repolarisation_weight` that is 25 times too high, a uniform field is off by 5% in the mean and 16% at most, for 1%.

Even so the disc's scale was 7% low, because `tau_close` was still flattened: see [desks-2](desks-2.md).

## The fix
Long durations did the same, with a slow ring, and so did a mere ramp. So no check for a short patch would do.

`repolarisation_weight` scales the durations' misfit and the regulariser of `tau_close` alike. Lowering it leaves that field as smooth as noise calls for, which the first attempt did not, and leaves the speed to the activation times.
So a fit of both kinds of field, with the weight from the data, now takes at most 0.1, and a note says so (`limit_repolarisation_weights`).

These are the RMS errors of the logarithms of `scale` and `tau_close`. The noise is 2 ms in both maps of a sheet of 14 x 11 mm, but for the last two rows. Those have 30 x 30 mm, and 0.5 ms in the times.

| truth | weight 1 | **0.1** | 0.03 |
|---|---|---|---|
| a disc of 75 ms, as in the case | 0.19, 0.16 | 0.04, 0.14 | 0.03, 0.15 |
| a disc of 230 ms | 0.15, 0.047 | 0.05, 0.038 | 0.03, 0.043 |
| a ramp | 0.13, 0.025 | 0.03, 0.021 | 0.03, 0.021 |
| a scar alone | 0.11, 0.001 | 0.11, 0.001 | 0.11, 0.001 |
| a scar with 110 ms | 0.13, 0.045 | 0.10, 0.031 | 0.11, 0.032 |
| a scar beside a disc | 0.08, 0.040 | 0.06, 0.031 | 0.06, 0.029 |
| a scar and hills, 400 electrodes | 0.09, 0.014 | 0.08, 0.013 | 0.08, 0.013 |

The case's disc now has a scale of 0.91 to 0.95.

Also tried, in NumPy: doubting the speed where the times' residuals are patterned, or near steps of `tau_close`. True scars leave as much pattern, and a ramp has no steps.

**Test.** `test_short_durations_make_no_slow_tissue`, and `durations/short_durations_dig_a_false_scar`.

**Cost.** Such a fit has another loss, and a stated weight over 0.1 is lowered too.
Durations that are far more exact than the times no longer sharpen a scar. With 0.3 ms beside 2 ms, the fields were as good, but the durations' residuals failed the verdict. Leaving the times' pull out of the weight of `tau_close` did not help.
The verdict reads the weight as a noise. So with `fit.noise`, its check of size lets durations have 4.7 times that, for 1.5.

**Left.** Fits whose fronts are recorded only by waveforms keep their weight.

The cap caused [dials-2](dials-2.md) and [dials-3](dials-3.md). Their fix made 0.1 a mere default, which neither lowers a stated weight nor reaches the verdict.
