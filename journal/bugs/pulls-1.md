# pulls-1: a fit's function jumped where the run's end passed a point

**Found** before any release by a model working as a tester.

**How it showed.** At a slow guess, with `screen = false`, the value of `value_and_grad` changed by up to 5.6 times what its gradient said, over steps of 1%.

**Cause.** The fix of [caveats-2](caveats-2.md) gave unreached points an offset of their own, and dropped a point's unreached corners. Both make the loss jump. The engine's search allows for the larger jump, but a user's optimiser can't.

**Fix.** In a function, unreached points share the fitted offset, as in 0.4.0. Dead corners are still left out, except near the run's end, where they may only be late. Within 5 ms of it they count at the end, and by 10 ms their share has faded to nothing. The gradient includes that fading. A duration leaves out only cells that never activate.

**Test.** `test_a_fits_function_does_not_jump_where_the_run_ends`, and `python/function_jumps_at_the_runs_end`.

**Cost.** That part of caveats-2's fix is undone for functions: a wholly unreached point drags their fitted offset. With such points the function is not the `misfit` that the engine's fit reports.

**Left.** Counting dead corners caused [notebooks-7](notebooks-7.md), whose fix replaces that fading. A recorded duration still jumps if the end passes a corner's activation.
