# numerics-4: a front that stalled for 5 ms passed the check

**Found** by a model, in a review of the numerics.

**How it showed.** On a cable with a step in its conductivity, ten Tusscher's gradient was up to 9e-11 from the dense run's.

**Cause.** Freezing needed 20 screening lengths, but the check forgave 8 for the lag of a depth, and so enforced 12.

**Fix.** Where a model gives a least speed, a tile freezes at 28 lengths, and the check holds it to 20.

**Test.** `test_a_short_stall_keeps_the_bound`, and the case `stalled_front_passes_the_check`, whose worst error is now 2.3e-13.

**Cost.** Ten Tusscher's tiles freeze 8 lengths later, about 3 ms. The other models' masks stay.
