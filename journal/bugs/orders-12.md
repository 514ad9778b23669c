# orders-12: a `restore` that had saved nothing stayed apart

**Found** by seed 1228 of the model's unnoted orders, the only one of 1,000. Nothing was lost, and the other side served.

**Cause.** An order lists every save that it knew of, and a last write that was on its own disk alone looked like one. The keepers restarted without that disk and saved, so each side listed something that the other lacked.

**Fix.** A copy of the records was already excused such a write, if it has no receipt and the same voters have restarted since. An order's line now is too (`lists_only_unconfirmed_writes`), provided that the other side knows all of its generations, since a later one could have confirmed that write. An order also takes over the receipts of all saves that it lists, and not only its own node's.

**Test.** `ForkFaults.AnOrderThatListsAnUnconfirmedWriteGivesWay`, `RivalOrder.*`, and `keepers/model_shows_a_false_fork`.

**Cost.** None.

**Wrong guess.** That the roster would have to tell the saves that an order has dropped from those that it holds.
