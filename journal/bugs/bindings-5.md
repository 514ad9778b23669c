# bindings-5: a plain initial state was mirrored beside a flipped recording

**Found** by a model working as a tester.

**How it showed.** A beat started from a depolarised patch, and its own map was the recording. The loss was 184.79 for 0, in either order of the patch.

**Cause.** States and cotangents were taken for weights, which lie where times were recorded. A depolarised patch has no times.

**Fix.** Only `weights` are judged so. The empty cells of states, cotangents and lead fields say nothing about a recording.

**Test.** `test_a_state_need_not_lie_where_times_were_recorded`.

**Cost.** Such a job raises `orientation`, unless a mask or a parameter's image decides. mirrors-7 lessened that.
