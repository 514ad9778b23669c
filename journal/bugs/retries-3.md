# retries-3: with a bucket that hung, a fit's preview came too late

**Found** by a model that tested the fixes of [errands-1](errands-1.md) and [errands-7](errands-7.md). 0.4.0 does not have it.

**How it showed.** A bucket answered no write, or each with 504 after 5 s. The preview came a minute or more after SIGTERM. Slurm allows 30 s.

**Cause.** Such a request takes about 25 s to fail. Since [outside-4](outside-4.md) a second node then tries it, and a job that is told to end waited for two such writes.

**Fix.** From 20 s after it was told to end, a fit whose last iteration is not archived no longer waits for the write under way, if the archive has been unusable for 20 s.
An errand's failure counts for that once no other has gone well for 2 s. A slow write to an archive that has not failed is still waited for.

**Wrong guess.** That each try renewed a request's time limit. Only one that gets further does, so fewer tries would not have helped.

**Test.** `test_a_fit_that_is_told_to_end_leaves_a_write_that_hangs`, and `archives/hung_bucket_outlasts_the_notice`.

**Cost.** A long write to an archive that has just recovered, or by a node that stands in, can be cut off. The iteration is then only in the preview.

**Left.** A running job warns of an archive that hangs only once two nodes have tried, after about 50 s.
