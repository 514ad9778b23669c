# caveats-2: electrodes at a dense scar's edge drove healthy tissue to 1.7 times the truth

**Found** by a model working as a tester, which tried a limit that the manual admitted.

**How it showed.** The guess had the true scar, and 16 of 1,419 electrodes touched a cell that never activates. Healthy tissue came out at 0.78 to 1.70 of the truth. The verdict said that those points "were not fitted".

**Cause.** Such a point mixed the run's last time into its reading, and that residual of tens of ms pulled on its living corners. A point that was wholly unreached pulled too, in three ways:

- It shared the beat's fitted offset, so the fit gained by delaying all other points.
- Its residual counted as noise, which raised the regulariser's weight.
- Its square was part of the loss of which five iterations must gain a share, so the search ended early.

**Fix.** In a fit and in its functions, every kind of point reads only the corners that have a time (`model/observables/time_loss`, and the reference by its own loops). A gradient job's loss is as it was.

A wholly unreached point adds a constant (`fit/unreached.hpp`). It counts at the run's last time, and where the offset is fitted, its own is the earliest recorded time. The weight and the search's measures leave that constant out.

The loss then jumps where the run's end passes a point. So a trial is compared as if such points had the accepted iteration's offset, as it already is with that iteration's screening.

Two other designs were only thought through. With the other points' offset and no derivative, a function's gradient would not be that of its value. With a residual of the run's whole length, a few points that are cut off by chance would swamp `rms`.

**Test.** `tests/cluster/test_unreached.py`, the fits of `tests/combinations`, and `fits/electrodes_beside_a_scar_bend_the_field`.

**Cost.** A fit with unreached cells at its points has another loss than in 0.4.0. Jobs and saves have new fields, which are 0 in older ones. The fix caused [pulls-1](pulls-1.md) and [pulls-4](pulls-4.md), whose fixes narrow it.

**Left.** A recorded duration whose cell activates, but has not repolarised by the run's end, still pulls on its activation time. The verdict fails above 0.1% of them. `rms` includes unreached points, so they lower the trust.
