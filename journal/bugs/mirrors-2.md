# mirrors-2: a refined S2 job left the origin 0

**Found** by a model working as a tester. The fix of bindings-1 caused it, and no release had it.

**How it showed.** `replace` halved the spacing and dropped `initial_from`. The grid moved by half a cell, and a finer S1 at the origin 0 was refused.

**Cause.** A replaced result at the default origin says nothing against that default, but only `continue_from` had that rule.

**Fix.** It holds for every replaced result. A new result also takes over (mirrors-1).

**Test.** `test_a_refined_job_stays_at_the_default_origin`.

**Cost.** None.

**Left.** By reading: a job with no origin that resamples a coarser `initial_from` at 0 tiles it, as any image. If `replace` drops that result, the origin goes back to 0, as in 0.4.0.
