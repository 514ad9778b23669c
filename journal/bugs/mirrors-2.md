# mirrors-2: a refined S2 job left the origin 0

**Found** by a model working as a tester. The fix of bindings-1 caused it, and no release had it.

**How it showed.** `replace` halved the spacing and dropped `initial_from`. The grid moved by half a cell, and a finer S1 at the origin 0 was refused.

**Cause.** A replaced result at the default origin says nothing against that default, but only `continue_from` had that rule.

**Fix.** It holds for every replaced result. A new result also takes over (mirrors-1).

**Test.** `test_a_refined_job_stays_at_the_default_origin`.

**Cost.** None.

**Later,** [notebooks-6](notebooks-6.md) gave the same rule to a result whose states are read, which was tiled as in 0.4.0.
