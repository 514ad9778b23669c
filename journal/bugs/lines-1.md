# lines-1, lines-2: a restore whose machine failed took effect when its disk returned

**Found** by a model that tested the fix of [keepers-5](keepers-5.md).

**Seen.** Jobs saved since were set aside with no warning: at once (lines-1), or after two keepers had lost their disks (lines-2). Booted beside its replacement, the old machine told clients that they "never were".

**Cause.** Nothing showed that the order was older than the records that had gone on without it. The keepers' note of its mark made both cases hold, but left three ways:

- A node that had closed the records founded even if no keeper had taken the note.
- A dead line gave way to any order that was not among its marks, also to one that it had passed.
- Keepers dropped the questions of a twin, so the old machine never heard of them.

**Fix.** Such an order now fails, unless as many other keepers still answer as a restart bears bad disks. A roster keeps the noted marks that it has passed, and their orders don't overrule it.
A keeper that serves answers a twin, and takes nothing from it.

**On the way.** Seed 162 of the new model lost a write after that: a second order's note had replaced the first's. A note now carries the marks that it replaces.
Letting no order overrule a line with an order of its own would have forked every keeper that is off during a second restore.

**Tests.** `Lines.ARestoreThatIsCutOffOnce...`, `Lines.NorDoesItOverrule...`, `Twins.KeepersHearOneAsATwin...` and `ForkFaults.ARestoreWhoseNodeIsLostDropsNothingLater`.

**Cost.** A restore whose node loses the other keepers just after closing the records must be given again, or the keepers must come back.

**Left** at first, and fixed since: two orders with no common witness ([orders-1](orders-1.md)), and the old machine of a cluster that lists no other node ([orders-4](orders-4.md)).
