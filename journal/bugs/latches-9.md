# latches-9: a keeper on a full disk outgrows its reserve

**Open.** **Found** by a model working as a tester.

**How it showed.** One of two zones had a full disk. After 200 jobs had come and gone, its keeper ended, and `result` and `remove` got no answer.

**Cause.** Old revisions were dropped only after 32 MiB of growth, and the fix of [seats-2](seats-2.md) reserves 4 to 8 MiB.

**Case.** `keepers/full_keeper_outgrows_its_reserve`.
