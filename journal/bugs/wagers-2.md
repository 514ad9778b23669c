# wagers-2: a doubled stimulus refused a finished fit

**Found** by a model working as a tester.

**How it showed.** A sound fit with a fine, strong electrode converged, and was then refused: "the first guess gives a loss or a gradient that is not finite".

**Cause.** The second search of [pulls-3](pulls-3.md) doubles a stimulus, which the job's time step need not bear. Its refusal was taken for the job's.

**Fix.** That refusal ends only the trial (`Program::try_sites`). The fit gives its fields, and its verdict says that the check could not be made, as after a stop.

**Test.** `sites/doubled_stimulus_refuses_a_finished_fit`, which is in the quick set.

**Cost.** Such a fit has no trust and does not say "Converged", even if it is right.

**Left.** A forward-only run that blows up after the second search has begun well would still refuse the job, as it does in the first search. No input is known to do that.
