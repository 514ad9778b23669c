# grain-5: a fit's trial loss was 370 times further from a dense run than `fit.tolerance`

**Found** by a model that tested the numbers.

**How it showed.** In an `aliev-panfilov` strip that ran for 1,200 ms, with a residual of 0.19 ms, the first loss was 3.7e-4 from the dense fit's at a tolerance of 1e-6.

**Cause.** The trial band followed from the tolerance alone. Its drift adds up over the run, and the loss divides that by the residual. Even a cable of 65 ms was seven times past its tolerance, at a residual of 0.1 ms.

**Fix.** The band is chosen for the tolerance times 0.1 ms over the run's duration. That is the residual below which the bound widens anyway. The case is now 8.7e-11 off.

**Test.** `test_a_trial_s_loss_keeps_it_in_a_long_run_near_a_fit`.

**Cost.** Trial steps compute about 1.4 to 1.6 times as many cells, by the old band's shares at those tolerances in six strips and sheets. A fit's last digits change.

**Left.** The margin is measured, not proved, and is often a hundredfold or more. A band that followed the actual residual would be cheaper, but would change the loss between the runs of one line search.

**A changed test.** The wider band also needs more memory. The two fits of `Pairs.OfFitsUseTheThreadsThatCoarseStepsLeave` no longer fitted side by side, so their grid is an eighth smaller. With the old estimate of the band, it passed unchanged.

**Timed,** with all other fixes up to 0a619e86: `adhex bench larchmont --shape 256 256 128 --steps 2000` on 32 idle cores, in turn with 0.4.0.

| seconds | 0.4.0 | with the fixes |
|---|---|---|
| a gradient | 25.8, 22.4, 22.5 | 23.1, 21.9, 22.7 |
| `--kind fit --iterations 6` | 46.2, 43.0, 43.5 | 56.1, 55.0, 60.3 |

This fix is the likely cause of the fit's 29%, but it was not timed alone.
