# wagers-1: the noise of durations became tissue

**Found** by a model working as a tester.

**How it showed.** In a fit of `scale` and `tau_close` to a uniform sheet, durations with 7 ms of noise gave a `tau_close` of 104 to 300 ms, for 150. It was trusted and "Converged".

**Cause.** The fix of [desks-1](desks-1.md) lowered the regulariser of `tau_close` to about a thirtieth of what noise calls for.

**Fix.** That is undone. Both bugs are wrong answers, but this one needs only noise.

**Test.** `test_noisy_durations_leave_the_fields_flat`, and `durations/noise_of_durations_becomes_tissue`.

**Cost.** desks-1 is open again.
