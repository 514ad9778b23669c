# Who holds a saved piece

**Problem.** The leader of 0.6.0 trusted every write of an epoch that began after the last loss, and forgot all that it knew at each loss. Models that tested it found three bugs in that one rule:
a writer with a late view saved in one zone ([checker-1](bugs/checker-1.md)), a machine that kept restarting held results for good ([many-3](bugs/many-3.md)), and after any loss the shown step chased the saves ([many-2](bugs/many-2.md)).

**Decision.** Each holder's answer to a write or a lookup is a *voucher*: its incarnation, and how many copies it has ceased to have. Two vouchers for each piece go up with the job's reports. `recovery/holders` judges them by the leader's own members, and `recovery/second_copies` looks up only the pieces whose vouchers do not count.

The options below were weighed by reasoning. Only the last was built.

| option | why not |
|---|---|
| No node writes for an epoch until it has that epoch's view | It cures checker-1 alone |
| One set of holders for each item | An item's pieces lie on all of the job's nodes, so one lost holder would put every item in doubt, whole |
| A voucher ends when its holder drops any copy | Repair drops surplus copies for minutes after a machine joins. Every lookup would be out of date before the next had ended, which is many-3 again |
| A holder names the machines that it has handed copies to | Exact, but those hand on in turn, so the leader must follow chains |
| A voucher outlasts a drop until the layout changes, or any holder finds damage | Chosen |

**Why drops matter.** A piece is written to A and X. Repair copies it to B, and X drops its copy. If B is then lost, the vouchers of A and X would still stand for one copy. A drop is safe under the layout in which it was made, since two other machines had just confirmed the piece.
So a node reports its count of lapses, the layout of its last drops, and the count before that layout. That is right whichever the leader hears of first, the drop or the loss.

**What remains.** The leader learns of a drop or of damage by a report, which takes 20 ms and 2 ms for each node, unless it is lost. As with a machine that has just died, a step may be shown within that time.

**Cost.** A piece adds 1 to 5 bytes to its job's reports, and each distinct pair of holders about 25 to each item. The leader keeps 4 bytes for each piece of a running job's save. A node that drops copies reports more often, at most once in that same time.
