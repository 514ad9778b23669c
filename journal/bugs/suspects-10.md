# suspects-10: one hung read disabled a whole disk

**Found** by a model that tested a review's suspicions.

**How it showed.** One `pread` never returned on an idle node. The node had "a disk that hangs" for good, and two machines took no job.

**Cause.** A file was told from the disk only by later operations that ended. A quiet disk had none, and after the verdict every read failed at once, so none could. And a file whose read hung could never be written again, so with two machines that input had no second copy.

**Fix.** The self-check writes and reads its test file as soon as an operation is late, and no verdict holds that file back. A write replaces a file whose read was given up, without waiting for it (`Disk::abandon_reads`). The note names the file for as long as the read holds its thread.

**Tests.** `Defective.OneFileThatHangsOnAQuietDiskIsNamedAndTheRestServes`, `BusyDisk.ReplacesAFileWhoseReadNeverEnds`, `DataFolder.AWriteDoesNotWaitForAnAbandonedRead`, and `disks/one_stuck_read_stops_a_whole_disk`.

**Cost.** A disk that is late gets a write and a read of 16 KiB. Each hung read holds one of four threads, so after four the disk does hang.

**Failed attempt.** With the test file alone, other inputs were taken, and the same one was not.
