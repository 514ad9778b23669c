# stewards-1: over a slow link, a bucket never got a job

**Found** by a model that tested the operator's tools.

**How it showed.** Four nodes shared 4 Mbit/s. After 236 s the link had carried a job's 39 MB three times over, and the archive had nothing of it.

**Cause.** A transfer was given up after 20 s and a second for each 256 KiB, even while its bytes flowed. It then went on using the link beside the next try.

**Fix.** A bucket's transfers say when they have got further, and their patience begins anew.

**Test.** `test_a_transfer_that_advances_has_no_time_limit`, and `archives/slow_bucket_never_catches_up`.

**Cost.** None.

**Left.** A shared folder must still give each transfer 256 KiB/s, since `fsync` tells nothing of its progress.
