# ledger-1, ledger-3, ledger-4, ledger-5: results and steps were called saved without their copies

**Found** by a model that tested the core against its promises. ledger-5 had been seen once before, by another.

**How they showed.**

| bug | |
|---|---|
| ledger-1 | A cluster had just grown from one machine. A result said `saved: true`, and was lost with that machine, since its mask had no second copy yet |
| ledger-3 | A gradient was released as `done` half a minute after both holders of its maps were lost |
| ledger-4 | Later steps were shown as saved while a checkpoint that they needed was on no machine |
| ledger-5 | The step that stayed shown after a change of the members had been freed. The fix of [recovery-9](recovery-9.md) caused this |

**Cause.** "Saved" was inferred: from what an epoch had once written, and from the holders' reports of what lacked copies. Neither covers inputs, and a piece with no holder has nobody to report it.

**Fix.** One rule, in `recovery/second_copies`: a save or a result is shown only once all that it needs, with the job's inputs, is known to be on two machines. An item is known to be if its epoch began after the last loss of a member or disk. All else is looked up, once after each loss. Nodes' reports now serve only the warning.

- A save is recorded all the same. The one before stays shown, and its items are not freed. If there was none, none is shown.
- A result waits. A lookup that keeps failing has the lacking pieces copied first.
- A driver whose epoch has seen a loss writes its early maps again with the rest of the result. If a piece is still on no disk, a new epoch makes it again, after 30 s if a member is down.
- A result of which only an input is on no disk is released with `saved: false`, since waiting can't help.

The first version only began a new epoch for lost maps. The case then stranded the job, since the same two disks had its only inputs. So the maps are written from memory.

**Test.** `SecondCopies.*`, `Growth.AResultWaitsUntilItsOwnInputsAreOnTwoMachines`, `Endings.AResultThatIsOnNoMachine...`, and four cases in `ledger/`. Every simulated seed now checks that a shown step stays on two disks, and that a new one is there without the nodes that were known to be lost. A return to a held save is checked like any save.

**Cost.** The leader looks up each job's inputs once. After a loss it also looks up each save for the rest of that epoch, and records it twice. While a step stays shown, the disks hold one more save. A result can wait for copies. A lost checkpoint is not written again: the shown step stands still, with a warning, until the job no longer needs it.
