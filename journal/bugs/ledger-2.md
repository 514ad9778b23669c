# ledger-2: pieces on a first machine that could not read counted as copied

**Found** by a model that tested the core against its promises.

**How it showed.** A lone machine's disk failed its reads, and two machines were added. Every warning went, and a fit showed as saved with its state on that disk alone.

**Cause.** Repair forgot a piece that its failing disk could not read, since "any other holder will offer it". There was none.

**Fix.** A lack of a second copy stays until a survey has found that copy. The fit's step now also follows [its own pieces](ledger-1.md).

**Test.** `OneMachine.WhoseDiskCannotReadIsWarnedOfUntilItCan`, and the case `unreadable_first_disk_counts_as_copied`.

**Cost.** After a disk has died, the warning may outlast the repair by 10 s.
