# bitflip-1: a piece that flipped after its checksum was written damaged, and counted as a copy

**Found** by a model working as a tester of 0.6.0.

**How it showed.** One bit flipped in a piece that waited for the disks. The job was done with no recovery, and one machine or none had a sound copy.

**Cause.** The checksum was taken once, before the piece waited in the queues of the disk and the link. Only a piece that was pulled in chunks was checked on arrival, and none as it was written.

**Fix.** The thread that writes a piece's file checks the piece and its label after the last byte is written, and before the file gets its name. That is the one way to the disk, so it covers saves, inputs, repair and restores. The writer then asks another machine. If two refuse, its own bytes have changed, and its next try finds that and ends the epoch.

The same gap lay between an uploaded input's SHA-256 and its checksum, which were taken in two tasks. The checksum now comes first, in the same task.

**Test.** `Put.WritesNoCopyOfBytesThatChangedAfterTheirChecksum`, `Put.CountsNoCopyThatChangedOnItsWay` and `SmallWrites.PartsThatAreNotIntactOnceWrittenReplaceNothing`.

**Cost.** One more pass of XXH3 over each copy that is written, on the disk's threads.

**Left.** A bit that flips in the kernel's page cache is found only when the file is next read.
