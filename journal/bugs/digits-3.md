# digits-3: `verify` failed a right gradient near a fit, and called a smooth gate a jump

**Found** by a model that tested the fixes of gradients. The fix of [public-1](public-1.md) caused it.

**How it showed.** `mitchell-schaeffer` with a `gate_width` of 0.02 failed the wide difference by 4%, when `sigma_l` was 0.1% from the truth.

**Cause.** The search for switches took every upstroke to last 32 steps, however short they were. And near a fit, the cubic term of a difference over 1% outweighs the gradient.

**Fix.** The upstroke's steps follow from the voltage's fastest change in a step. If the wide difference fails, a second over 2% takes the cubic term out, and that estimate gets the same tolerance.

**Test.** `test_a_gate_that_takes_several_steps_is_no_jump`, `test_it_passes_near_a_fit_too`, and the case `verify_fails_a_smooth_gate_near_a_fit`.

**Cost.** Two more forward runs, where the first difference fails.
