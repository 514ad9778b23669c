# access-7: one user could fill the records, and then nobody could submit

**Found** by a model, in a review of access and limits.

**How it showed.** After 267 queued jobs of one user, with records of 4 MiB, another's only job was refused: "the cluster's records are full".

**Cause.** There was one budget for all.

**Fix.** The last quarter of the jobs and of the bytes is for users who keep under 1,000 jobs and 6 MiB (`queues/room`), which is enough for forty. A result can be larger than its job was, so that reserve stays open even if results have taken the records past their limit.

**Test.** `Room.*`, and the case `one_user_fills_the_records`.

**Cost.** One user can keep 150,000 jobs or 768 MiB, not 200,000 or 1 GiB. An even share for each user would have cost a lone user far more.
