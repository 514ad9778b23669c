# attics-2: cached listings starved a large job

**Found** by a model that tested the fix of [seams-3](seams-3.md), which caused it.

**How it showed.** On sshfs with its defaults, a result stayed unarchived for minutes, while abandoned packs piled up.

**Cause.** A cached listing lacks the last head, so it passed for a copy's. That broke off all writes, after each head.

**Fix.** Such a listing is put off while the folder is being written, for at most a minute after the head, and the node is asked again (`Survey::should_put_off`). No job counts as archived meanwhile.

**Rejected.** Taking it for the same folder's. It may be a copy's, which lacks the jobs.

**Test.** `ClusterArchives.CachedListingsDoNotStarveASlowWrite`, and `archives/cached_listings_starve_a_large_job`, which needs sshfs.

**Cost.** A true copy of a busy archive is first written up to a minute later.

**Left.** On such mounts, all jobs count as behind for a while after each head, and `status` may blame a mount.
