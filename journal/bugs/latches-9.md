# latches-9: a keeper on a full disk outgrows its reserve

**Found** by a model working as a tester.

**How it showed.** One of two zones had a full disk. After 200 jobs had come and gone, its keeper ended, and `result` and `remove` got no answer.

**Cause.** Old revisions were dropped only after 32 MiB of growth, and the fix of [seats-2](seats-2.md) reserves 4 to 8 MiB.

**Fix.** They are dropped after 1 MiB, or half the records' size if that is more. That size had included the old revisions themselves, so each wait was longer than the last. It is now the least size since the mark.

**Tests.** `Load.OldRevisionsOfSmallRecordsStayWithinTheDatabasesReserve`, and the case `keepers/full_keeper_outgrows_its_reserve`. The case had written until the database passed 8 MiB, which it no longer does. It now writes 300 jobs, where 200 ended the keeper, and all must be confirmed.

**Cost.** More compactions, at most one in 10 s for each keeper.

**Left.** Records of several MiB, or records that grow, still pass the reserve on a disk that stays full.
