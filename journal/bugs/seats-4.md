# seats-4: residue-15 came back after a drain to one machine

**Found** by a model that tested the fix of [residue-15](residue-15.md). A cluster grew, shrank to one machine and grew again. That machine then lost its disk, and `status` had no warning.

**Cause.** A disk was doubted only in the first time of one machine.

**Fix.** A `forget` that leaves one machine puts its disks in doubt too, until all jobs' pieces are found with their copies.

**Test.** `FirstMachinesWord.IsNotEnoughOnceItHasBeenAloneAgain`, and `keepers/regrown_cluster_hides_a_missing_disk`.

**Left.** In a cluster that was made with several machines, lost results show only as refused jobs.
