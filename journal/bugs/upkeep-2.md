# upkeep-2: after a restore, a JAX gradient and its caller waited for each other

**Found** by a model that tested the operator's tools.

**How it showed.** A backup from the forward pass was restored in the backward pass. The job waited for its cotangent for ever, and its caller for the result.

**Cause.** The caller had sent the cotangent, and its waiting kept the job alive.

**Fix.** A caller that finds its job paused again sends the cotangent again.

**Test.** `test_a_cotangent_is_sent_again_after_a_restore`, and the case `restore_pauses_a_gradient_for_ever`.
