# judge-5: large records behind small ones were read in one page

**Found** by a model that tested the limits.

**Seen.** With 150 small results before 60 large ones, a backup took etcd from 0.9 to 2.5 GiB. With 260 large ones, a reader took 11.7 GiB and timed out, so sound disks counted as damaged.

**Cause.** etcd limits a page by its count of keys, and the next page's count followed from the last page's bytes.

**Fix.** The [list of seals](records-2.md) has each record's size too. A read of more than one page looks up the large records first, and ends each page once it has 2 MiB of them. A long page that times out is tried shorter.

**Tests.** `Keeper.APageAfterSmallRecordsEndsShortOfManyLargeOnes` and `PagesMissNoLargeRecordAmongSmallOnes`.

**Cost.** Such a read goes through the list once more. **Left.** A folder that 0.2.0 left has no list, so its one reading is paged as before.
