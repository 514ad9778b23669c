# values-3: a late backward pass changed later gradients' bits

**Found** by a model that tested the clients' answers.

**How it showed.** After one pause had lapsed, `jax.grad` of the same field differed by 7e-15. The fix of numerics-5 caused it.

**Cause.** With pauses there is a job for each beat, and without there was one for all. Each job decides on its own dense rerun.

**Fix.** The backward pass is always a job for each beat. That showed a wrong test: `torch_check.py` counted jobs of a function whose pauses had lapsed, and one forward and one gradient job passed for two paused beats. It now counts those of a new function.

**Test.** `test_a_backward_pass_without_a_pause_is_still_a_job_for_each_beat`, and the case `a_late_backward_pass_changes_later_bits`.

**Cost and what is left.** More jobs without a pause. The bound against the dense run holds for each beat's gradient, and not for a sum whose beats cancel.
