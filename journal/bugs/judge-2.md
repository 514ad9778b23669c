# judge-2: one keeper with a slow link kept the whole cluster from restarting

**Found** by a model that checked the promises on slow links.

**Seen.** With 9 MB of records and the founder's link at 10 Mbit/s, each generation failed while it was seeded, for ever.

**Cause.** Seeding wrote batches of 4 MiB, and etcd ends a request after about 6 s. One failure ended the generation, and the next had the same batches.

**Fix.** A batch has 128 KiB, or one record. After a failure, a small write finds out whether it has arrived, and only then is it sent again, for up to a minute.
Each batch is conditional on the count of those before it. Merely repeating the puts would let a late copy undo a later change. `status` names a seeding that has failed.

**Test.** `Seeding.OutlastsATimeoutAndWritesNoBatchTwice`.

**Cost.** Large records take 32 times as many transactions to seed. That was not timed.
