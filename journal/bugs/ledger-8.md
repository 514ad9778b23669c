# ledger-8: one read that never returned held a job

**Found** by a model that tested the core against its promises.

**How it showed.** The read of one input hung, on a disk that went on with other files. The job was still loading after 120 s, though two other machines had the piece.

**Cause.** A disk counted as hung only while no read at all ended, and the scrub ends twenty a second. Writes had the same gap.

**Fix.** A read or write fails once a later one overtook it over 10 s ago, or longer with large files. Until it does end, that file fails at once, and the rest of the disk serves on. This also frees a peer that waits for the file.

**Test.** `BusyDisk.*`, and the case `one_stuck_read_holds_a_job`.

**Cost.** Such a file holds one of the disk's threads until the node restarts.
