# grain-6: a JAX gradient over beats that cancel passed the dense bound

**Found** by a model that tested the numbers.

**How it showed.** The mean delay between two nearly equal beats had a gradient 9.3e-12 from that with `dense = true`.

**Cause.** Each beat's gradient is a job, which keeps its own bound. None saw the sum.

**Fix.** If a parameter's sum is under half of what unrelated beats would leave, in its largest entry or its 2-norm, all beats run again densely (`python/adhex/_simulations.py`).

**Test.** `test_a_gradient_over_beats_that_cancel_is_near_the_dense_one`.

**Cost.** Such a backward pass also takes a dense gradient of each beat.

**Left.** Milder cancelling rests on the margins of each job's own estimate. Gradients of separate calls, which the user's own code adds, are not seen.
