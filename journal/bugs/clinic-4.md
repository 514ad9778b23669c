# clinic-4: durations skipped three checks of the verdict

**Found** by a model working as a tester.

**How it showed.** Three durations, shuffled ones, and 18% of wrong ones were each "Converged".

**Cause.** The checks of count, size and annotations read only the activation times' findings.

**Fix.** Each check of points is written once, and `on_points` makes it for both kinds. Durations may truly be uniform, so their residual fails by its spread only if it is also over 3% of them. `fit.noise` is theirs if no beat has times, as in the objective.

**Test.** `Verdict.EachCheckOfPointsIsMadeForRepolarisationToo`, `Verdict.DurationsMayBeUniformAndHaveANoiseOfTheirOwn`, and `durations/durations_skip_the_verdict`.

**Cost.** Nothing tells shuffled durations from uniform ones with as much noise. So above 3% of noise those need `fit.noise`, and below it shuffled ones pass.
