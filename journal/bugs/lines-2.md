# lines-2: the last sound keeper gave way to an order that was older than its saves

**Found** by a model that tested the fixes of the records.

**How it showed.** A machine failed during `restore` and stayed off. After `accept-loss`, a saved job, and the loss of two keepers' disks, its return made the last keeper set the only copy aside.

**Cause.** The rule of keepers-5 let any order that a dead line had not seen overrule it, and nothing showed which was the later.

**Fix.** Keepers note every order's mark before it takes effect, and a restart that passes one is marked. See keepers-5.md.

**Test.** `Lines.ARestoreThatNobodyHeardOf...`, and the case `earlier_order_overrules_the_last_keeper`, which held once.

**Cost and what is left.** One more round trip for an order. In the model, the bug remains if the node is cut off before the keepers have noted its mark: see [lines-1](lines-1.md).
