# lab-5: a fit through a few points was "Converged"

**Found** by a model that did a researcher's work on real hearts.

**How it showed.** One to four electrodes with 1 ms of noise passed the check on enough points.

**Cause.** A tiny residual passed that check, and too few points leave none.

**Fix.** The check counts the points. It also fails, whatever `noise` is, if a heart's regions, clocks and sites have more values than there are points.

**Test.** `Verdict.AFitThroughAFewPointsNeedsItToo`, `test_more_regions_than_points_fail_the_verdict_whatever_the_noise`, and the case `few_points_converge`.

**Cost.** None.
