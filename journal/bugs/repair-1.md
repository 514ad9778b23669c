# repair-1: the last copies of results waited behind other copies

**Found** by a model that traced the [loss in seed 12201](../checks-of-the-fixes.md) of the check of the promises.

**What the run's record shows.** The disks of h2, h1 and h5 were lost by 282, 321 and 332 s. All lost pieces went with h5's.

- `status` had said "take no machine or disk away" without a break since 203 s. It counted 9,250 lacking copies at 253 s, and 20,581 at 329 s. The machine was overloaded, and a node failed every few seconds.
- h5's power was cut at 322 s. It was up for 7 s between h1's loss and its own.
- The harness should have waited for h5's pieces, and did not. It waits for those with exactly one copy, and while h5's disk was unmounted it counted none for them. That follows from its code, and by elimination:
  two of the jobs wrote their lost pieces after the last failed write, so its one excuse does not cover them. No count of the harness was recorded just then.

So the loss is the manual's limit: two disks were lost before a third copy was made. The traces of the disks were not kept. Whether the older pieces (from 218 s) never had a third copy, or had it on h2, is not known.
Nothing points to a copy that was believed and not there.

**What was the product's.** On six real nodes with 10,240 pieces and slow syncs, a second lost disk left 3,440 pieces with one copy, the last of them for 101 s. Meanwhile 7,006 further copies were made.

**Cause.** A piece's one task made its second and third copies together, and waited for both. Those tasks ranked behind checkpoints' copies, and shared 16 places with all others. After a failed write they waited 10 s.

**Fix.** A precious piece that no other machine is known to have is rescued: first of all, with 64 places that nothing else can take, and by one copy alone. Its third copy then queues with the others. A rescue that fails is tried again after 1 s, unless the disks are full.
The same run then took 43 s, with 57 further copies. Both runs were on a busy machine, and the few disks that get these pieces could take about 150 a second each.

The first version put the pieces that a job waits for among all other rescues. In a cluster that had just grown, a result then waited for 15,000 of them, which the case `saved_result_dies_with_the_first_machine` showed. They now go first.

**Test.** `LastCopies.*`, and the case `last_copies_wait_behind_others`.

**Cost.** Checkpoints' second copies wait for a node's rescues, so a shown step may stand still for longer. Rescued pieces get their third copies later, since those are paced.

**Left.** The order is each node's own. A node with nothing to rescue goes on sending other copies to the same disks, and jobs go on saving. Under faults every few seconds, third copies can fall behind for minutes, with the warning shown.
