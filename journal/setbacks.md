# Ids after the records are set back

**The problem.** The store, the workers and the drivers all rely on no job id and no epoch being used twice: a piece that is already
on a disk is confirmed without being written again, and a fence is kept for an hour. `records restore` and `records accept-loss` set
the counters back. The test of a restore fetched an old result and submitted nothing new, so it passed. Reading the store's rule
beside the restore showed the gap, and two new tests on three real nodes confirmed it. Both hung until a limit of 25 s:

- the first job after a restore got the id of a forgotten one;
- a job that ran in the backup, and had been cancelled since, never moved again.

By the code, worse was possible, though not reproduced. A forgotten job's driver that still ran could have had its outcome recorded
for the new job of the same id and epoch, and a recovery could have loaded a forgotten job's checkpoint.

**Options.** Only the last was built.

| option | why not |
|---|---|
| Refuse every unfinished job after a setback | It loses long fits where an accepted copy in fact lacks nothing, and new ids still collide. |
| Ask the nodes for the highest id that they hold | A node that is down at that moment brings its pieces back later. |
| Add a constant to the counters | Restoring one backup twice gives the same ids twice. |
| Derive the counters from etcd's generation | Chosen. |

An operator's order already raises the generation by 100 above any that a node has seen. The keeper now seeds such a generation with
a record that holds its number, and the next leader raises the last id to 1,000,000 times that, and each unfinished job's epoch to
10,000 times. So there is room for 10^8 jobs, and 10^6 epochs of one job, between two setbacks. A power cut also starts a generation,
but loses nothing, and leaves the ids alone.

An ended job's fence was the highest epoch there is. It is now the job's last epoch plus one, or the job could not come back.

**Left open then,** and [since mended](bugs/known-4.md). The fence of a removed job is still the highest. If a node was still running the job when it heard that, and a restore
brings the job back, that node ignores it for up to an hour or until it restarts.
