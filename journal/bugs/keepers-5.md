# keepers-5, keepers-6: records with saved results gave way to empty ones

**Found** by a model that tested the fixes of [keepers-1 to -4](keepers-1.md).

**Seen.** A saved result gave "there is no job 1", with no warning. In keepers-5 the real records had one voter, after an order or a drain, and the first machine had started empty.
In keepers-6 a fork ended for the empty side when that was merely restarted.

**Cause.** "One voter saves nothing" was taken for "has saved nothing". The exception for the last keeper needed two voters, a seat and one listed host, and took a high generation for an order.

**Fix** (`etcd/lines`). One rule replaces the exception. A roster says in which line its records were last saved, and which of its marks is the last order's.
While any node may have a line's records, it is left only for a line that descends from the one in which they were saved. If it is dead, a line that an order has founded in the same cluster life will do too.

- A lone line that has never saved gives way even to a dead one, so `status` says `too much is lost` and names the node with the copy.
- A node with no copy leaves a dead line only for one with two voters, and only once all its keepers have answered.
- Nodes remember the lines that have given way, so that an old disk can't bring one back.
- A disk from before a fresh start now stays apart, since that start may have been on wrong folders. A restart goes on without it if two voters are left.

**On the way.**

- A flag "has saved" is not enough: after `restore` on an old disk, that line must still give way to the real one, which has all that the backup has.
- The mark of a growth was the lone voter's life, which is often the mark before it too. It now differs.
- Giving way whenever the rival has a seat of this node's name would have kept an old test as it was. It also drops the real records when three nodes get their right folders back in turn.
- Draining to one keeper stays. The leaver's copy has all that was saved, and `status` now sends `accept-loss` there.
- The strict model found two more holes: a node with no copy gave an empty first machine its second vote, and a rival's copy that was long set aside counted as a second bad disk.
- In its first 10,000 seeds with restores, `status` once named a node on which `accept-loss` was refused, for a copy that lacked only a heartbeat. Such copies now count as equal.
- Another seed forked after a restore on an old disk, while the only other node that knew of the second vote was off. Nothing was lost, and no node can tell which side is later. The manual and the model now allow that fork.

**Kin.** An order that has closed the records is no longer refused for a slow node, or for another order that has only begun to ask.
`Table::load` can't meet an unseeded member, since a node passes calls on only once its member has served.

A restore whose node failed before anyone had heard of its line could take effect long after, if that node was replaced and its disk then returned in a power cut.
Keepers now note an order's mark before it founds, and a restart that passes such a note adds a mark of its own. `Lines.ARestoreThatNobodyHeardOf...` failed without that.

**Tests.** `Lines.NorOnce...`, `NorOneThat...`, `KeepersThatStartedOnWrongFolders...`, `ALoneKeeperWithSavedWrites...`, `TheLossOfTheOneVoter...` and `NorIsItEnded...`.
`ForkFaults` caught the rule's removal within some hundred seeds at first, but not in minutes after the last change, so only the stories pin it. It draws every old disk again, and ends no seed at a fork. Its operator does only what `status` says, and its ledger lets a write go only for the order that dropped it.

**Cost.** A former keeper that sleeps through a fresh start must have its `records` moved away by hand.

**Left.** An order whose own node fails after it has closed the records leaves them waiting for all keepers, or for the order to be given again.
One that was cut off just then became [lines-1](lines-1.md).
