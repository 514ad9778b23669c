# copies-3: one file that hung held another node's drain

**Found** by a model that tested the fixes of copies.

**How it showed.** One read never returned, on a disk that served on. A sound node's drain never ended, and no note named the disk.

**Cause.** That file fails at once from then on ([ledger-8](ledger-8.md)), so its disk can't take the piece. The drain waited for a third copy that only this disk could have taken.

**Fix.** Repair takes such a refusal as it takes a full disk's: it tries the other machines, and a drain goes on with two copies. The same holds for a file of a newer format. The node's note names the file.
A job's own write is answered as before, since a new epoch gives it another name.

**Test.** `FourMachines.AFileThatHangsIsNamedAndHoldsNoOtherNodesDrain`, `Copies.OfANewerFormatStayAsTheyAre`, and the case `one_stuck_read_holds_a_drain`.

**Cost.** A node's report of its copies has one more field. With only two machines up, a submission of that very input waits until the node is restarted.
