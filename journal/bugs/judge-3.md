# judge-3: removed jobs filled every keeper's memory and disk

**Found** by a model that checked its clients' records against the promises.

**How it showed.** After 120 jobs with records of 4 MiB, all removed, each etcd held 1.8 GiB and its folder 2 GB. Both grew in a straight line.

**Cause.** etcd bounds its log and its old revisions by their number, never by bytes.

**Fix.** etcd 3.4 always keeps 5,000 entries in memory, and has no flag for that. So the entries are [small now](judge-1.md), and every second one is only a confirmation.
A snapshot comes every 1,000 entries, not 10,000, which bounds the log at about 400 MiB, and `GOGC=25` keeps the heap near that.
Each keeper drops old revisions once its database has grown by half, or by 32 MiB if that is more. It drops only those before its last such mark, since a read in pages needs its revision to the end.
The case ends with 400 to 480 MiB of memory and 334 MiB of disk.

**Tests.** `Load.OldRevisionsGoOnceTheyAreManyBytes`, `Load.ARevisionOutlastsAReadOfAllRecords`, and the case `removed_jobs_fill_the_keepers_memory`.

**Cost.** etcd collects its garbage and takes snapshots more often.

**Left.** That memory is not counted against `--memory`; the manual gives it. Padding the log with empty entries would lower it, and was not tried.
