# remnants-12: among many full disks, pieces briefly had four copies

**Found** by a model that tested what [rooms-7](rooms-7.md) had left.

**How it showed.** With 20 of 26 disks full, 14 of 96 pieces had over three copies for a minute. It does not show in every run.

**Cause.** We had blamed the limit of 16 refusals. But a copy that stands in for a full disk is not where the ring puts it, so each survey marked it as leaving until its own node had confirmed it. If two holders of a piece surveyed at once, each refused the other, and the offer went on to a fourth disk.

**Fix.** A copy is not marked as leaving if it is where the ring would put it without the full disks.

**Test.** `ThirdCopies.GetNoFourthAmongManyFullDisks`, and `disks/surplus_copies_behind_full_disks`.

**Cost.** A node builds a second ring for a view in which it holds such a copy.
