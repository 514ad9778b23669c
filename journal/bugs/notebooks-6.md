# notebooks-6: `replace` moved a refined job by half a cell

**Found** by a model working as a tester.

**How it showed.** A finer S2 had the origin -0.0625, and the same job from rest had 0.

**Cause.** An earlier result at the default origin kept that origin only if its states were not read.

**Fix.** One rule holds for every earlier result, as it did for `continue_from`.

**Test.** `test_a_refined_job_stays_at_the_default_origin`.

**Cost.** A job with no `origin` that resamples an `initial_from` at 0 now lies at 0.
