# bindings-2: beats of a dense function shared blocks that did not suit them

**Found** by a model working as a tester.

**How it showed.** With `dense = true` and an initial state in one of two beats, a function was refused for a block's size.

**Cause.** The memo of blocks was keyed by `sleeps`, but `kept_awake` also puts the cuts on tiles.

**Fix.** The key has both, as the partition does.

**Test.** `test_beats_of_a_dense_function_may_have_other_blocks`.

**Cost.** None.
