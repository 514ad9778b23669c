# operator-2, operator-4, records-5, leads-2, leads-4: orders acted on what a node had overheard

**Found** by three models: one testing the operator's tools, one reviewing the records, and one following up leads.

**Seen.** `accept-loss` on a node that was no keeper emptied the records, even while three keepers served. On a keeper that had been left behind it dropped a job that another had.
`restore` on several keepers at once, or on one that was cut off, ended well, and jobs that were confirmed afterwards were dropped later.

**Cause.** An order was judged at once, by the reports of the last 3 s. It ended only its own node's member, and compared no copy with one that was still in a running member.

**Fix** (`etcd/obedience`). An order goes through steps, and may be refused at each.

1. It asks all known seats and listed nodes, and gives silent ones 5 s, counted in ticks. Its questions show it, and nobody enters a generation meanwhile. Of two orders the larger id fails.
2. `restore` needs to serve, or to hear most keepers. `accept-loss` on a node with no copy needs to hear all.
3. It closes the generation, has every member that answers end, and compares the copies then.
4. It founds a line that extends the latest heard ([records-1](records-1.md)), and answers once all who answer know that line.

A node that hears of a setback sets its copy aside, whether or not it gets a seat again.

**On the way.** The seeded model found two more holes, each in about one seed of 600.

- A node with no seat was cut off just as it founded, and the keepers restarted without it. Now they first note on disk that a restart must wait for it.
- An old disk that knew of no other node extended the marks of a newer backup, and so outranked keepers that it had never asked. Now the backup's seats are asked too, and its marks count only if nothing else is known.

At first only keepers had to hear most seats. A cut-off node with no seat loses the same jobs, so the rule holds for all.

**Tests.** `Lines` in `tests/unit/etcd`, and `ForkFaults`, which catches the planted bug `order-asks-nobody`.

**Cost.** An order takes 5 s longer if a node is silent. With most keepers gone, `restore` needs `accept-loss` first, or empty nodes under their names.

**Left.** `accept-loss` on a node that is merely cut off is the operator's word, and takes effect whenever that node or an image of its disk returns. What was confirmed meanwhile is set aside.
