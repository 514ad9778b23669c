# keepers-11: the last save before a power cut can be taken for an unconfirmed write

**Seen.** `swap_faults_test.cpp` gave up a save in 11 of 1,000 seeds. Seven were read, and all had this cause. That model swaps any number of disks, and reads only the writes on them.

**Cause.** A keeper notes a save in `known` up to a second after it. What a copy has beyond `known` is taken to be unconfirmed, if the records have restarted from the same voters (`is_ahead`). That is true while they bear their bad disks, and false if all disks with the save were away.

**Fix.** One disk could not tell whether its last write was confirmed. To count every such write as saved would let a single disk that comes and goes fork or stop the records, which the keepers must bear.
So a save now gets a *receipt*: a second write, sent only once the save is committed, which holds its revision. The confirming write follows, and only then the answer. A disk with a receipt proves that most keepers had the save as committed,
so a restart that lacks it had more bad disks than it bears, and the two are rivals. That costs a change of a job three writes for two, and one local read; it was not timed. To wait for `known` on two keepers would have needed a new message.

**A lagging keeper** may have the save and not its receipt, and then sets it aside. That loses nothing:

- A restart takes the best copy of all the keepers. So it lacks the save only if every disk that has it was swapped for an older one at once, the lagging one too. One that is merely off is waited for, and if it is passed over, the hash of the voters is cleared, so its copy counts as ahead.
- Most keepers' disks have the receipt, and none of them gives the save up. Once the first returns, the fork is named, or the other side gives way if it has saved nothing.
- If all of those are destroyed, the lagging keeper still has the save, as a backup in `records/set-aside`. Nothing deletes that, and `status` names it.

`Lines.ASaveOutlivesAKeeperThatHadItWithoutItsReceipt` tells that story.

**Left.** If an election falls between a save and its receipt, and the power is cut before the answer, a fork may be named needlessly.

**Test.** `keepers/model_gives_up_a_last_save`, and `Keeper.ASaveHasItsReceiptWhenItIsConfirmed` on real etcd. The model writes a confirmed save and its receipt as one step.

**A wrong check.** That model first forbade a node to drop any saved write. Ten more seeds failed, in each of which the records that the node had joined held that write.
