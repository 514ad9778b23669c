# scale-1: when many jobs could start at once, the cluster stopped for good

**Found** by a model, in a review of large and long-lived clusters.

**How it showed.** Forty jobs of 512 blocks became placeable together. Each leader planned for 5 s, and was deposed before it had recorded any.

**Cause.** The leader renews its claim on its event loop, and one pass of the scheduler was one turn of that loop.

**Fix.** Costly code counts its work (`protocol/work_meter`), and loops over jobs stop after 20 ms of it and rest for half as long. Counting, not timing, lets seeds replay, and lets the simulator fail a long turn. On 40,000 jobs the counts were mostly within a factor of two of the CPU time.

- A pass goes on from where it stopped. One that began anew would spend each slice on the same jobs that can't start. Each slice first takes the jobs that have lost their nodes.
- The rebalancer, the standbys and the cancelling of abandoned jobs stop at a slice too.
- As a net, the lease doubles, up to 30 s, for each term under 30 s that ends with its leader alive. The first two are forgiven, and a term of a minute resets it. A limit of 10 s would have missed the leaders of [scale-2](scale-2.md), which loaded for that long.

**Left.** One job's step is not cut: a search or the plan of 32,768 blocks takes up to 0.4 s. A few walks over all unfinished jobs remain, of up to 70 ms for 40,000.

**Test.** `Crowds.ManyJobsThatCanStartAtOnceArePlacedInTurns`, `AStepThatOutlastsTheLease`, and the case `many_jobs_start_at_once`.

**Cost.** A mass start takes half as long again, and a new job waits for the end of that pass. After three or more leaders in a row have been paused, the next that is paused or cut off is replaced later.

**A soak that failed.** Forty users kept 6 nodes on 4 shared cores busy with jobs of 512 blocks, and a node was killed each minute. All 69 results were right, but the leader changed three times in five minutes without dying. In a shorter run that kept its leader, the event thread waited for a core nearly three times as long as it ran, and the rebalancer was a tenth of its work. So the cause is probably that all nodes were starved, but that is not shown. Those terms were mostly too long to grow the lease.
