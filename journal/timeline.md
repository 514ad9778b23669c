# A timeline that is always on

## The problem

On 1,000 one-core machines a gradient took 319 s, of which the result could explain 54. The rest was "waiting". Profiles showed that this held the network's own work, and time that the host took.
They also showed that the "kernel" held time in which its thread had no core. A result had six totals over all nodes, so a slow machine could be found only by watching `status`.

The record must exist before anyone asks for it, so it is always on. It must add up to the clock, outlive faults, and stay small at 1,000 nodes and in fits of hours.

## What is measured

**The pool's processor clocks are the truth, and the blocks' own timers only divide them.** A block's timers read the wall clock, so they include preemption. They are also added when a task ends, which can be seconds after it began.
Sums of those would overflow one sample and leave the next idle. A thread's processor clock has neither fault.

| figure | source |
|---|---|
| processor time of the pool, the event thread, and the rest | each thread's clock; `getrusage`; the process's clock less those |
| preempted | the pool's run-queue delay in `schedstat`, less what polling gave away, less the node's own other threads' share |
| stolen | `/proc/stat`, for the cores that the process may use |
| waits for ghosts | from a block's last task to the remote message that wakes it. Waits that are still open are counted at each sample |
| in transit | each packet of ghosts has the sender's time on the job's clock, which orders carry down the tree |

Other processes' use of the cores is shown, but is no part. As a part it would make a node look fully busy when a job of low priority merely fills its idle time.
TLS is not timed apart from the rest of the event thread, since that would take two reads of a clock for each record. The thread's own time and its system time are apart.

## Where it is kept

These were weighed, and only the last was built.

| place | why not |
|---|---|
| in each save's record | a load on etcd of nodes times saves |
| in each node until the job ends | a dead node's part is lost, and that is the part that one wants |
| copies on two of the job's nodes | lost when a job moves as a whole, or has one node |
| **the driver sums; the keepers hold a copy in memory; the assignment carries it to the next driver** | |

etcd gets it once, in the result. Samples are differences, sent once with the reports that climb the tree anyway. A lost one is a gap, which the file shows as `unreported`.

## Who sets the pace

In each bucket, the node that waited least for others. Passing blame along who waited for whom was not built: where all nodes wait half the time, it would end at a near neighbour.

**A wrong first rule:** a node's excess of stolen and preempted time was put down to "processor taken". After a kill left three nodes with 3, 3 and 2 blocks, both full ones were blamed for that, and not for more work.
All nodes lost the same share of their cores to the network's relay, so more work lost more. Now only what a node loses beyond the others' share counts.

**A wrong label:** the driver's position says "forward" outside a pass too, so the optimiser's stages passed for forward steps. They are now `between_passes`.

## Checks against known causes

Four one-core nodes in network namespaces, with a relay on each core that charges for messages, on a busy host. The job is `bench larchmont --shape 128 128 64 --blocks 2 2 2 --steps 800 --dense`. Single runs, with one digest.

| planted | seconds | named first | its delay |
|---|---|---|---|
| nothing | 8.6 | one node, for 29% of the time | 0.33 s |
| a thief takes half of one core | 16.2 | that node, for 87%: processor taken | 5.8 s |
| a pause of 1.5 s | 11.1 | that node: stalled, for 1.43 s | 1.7 s |
| five blocks on four nodes, in another job | 4.4 | the node with two: more work | 0.6 s |
| the leader killed after 3 s | 16.1 | its first 3.0 s are kept | |

The last run found [a bug](bugs/seconds-after-a-lost-leader.md).

## What it costs

| | |
|---|---|
| processor time, in a fit of 64 x 64 x 32 cells on four one-thread nodes | 118 of 69,522 samples of `perf`, or 0.17%, were in the timeline's functions or in those that read `/proc` and the clocks. Shared functions, such as `malloc`, are not counted |
| 1,000 simulated nodes (`adhex_sim 1 --machines 1000`), with 13 buckets each | 190 kB in the result's record, and 7.0 MB in the file. A simulated node has few kinds of part, so real ones will take more |
| 1,000 nodes for five hours, with noise in every figure | under 0.5 MB, which a test asserts |

## The file

Slices, and not counters: Perfetto gives each counter a row of its own, which would be 18,000 rows at 1,000 nodes. The totals are under `metadata`. The format has `otherData` for them,
but one release of Perfetto's importer fails with "otherData too large" if that spans two of its reads. That was found by reading its source.
**No trace has been loaded into Perfetto itself,** whose trace processor was in no package that could be had. The tests check the events against the format.
