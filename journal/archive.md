# An archive is a backup of saves, and not a third place for them

## The problem

A model, working as a tester, ran the manual's script on a real Slurm. At the time limit all 79 iterations of a fit were lost: a save is on two machines, and an allocation takes them all at once. `run` on one node saved nothing.

The design also had to suit what was not built yet: 1,000 machines with a shared folder, a lasting cluster that reads missing pieces from its archive, and an object store.

## Choices

Only the chosen designs were built. The others were rejected on paper, for the reasons given.

**Who moves the bytes.** The client could fetch a save and write one file. That is the least code, but a large job's save would pass through one machine, and a lasting cluster has no client. So the leader sends each node an errand, each node packs the pieces that it computed, and the leader then writes an entry with each piece's place and hash. The price: the nodes must see the folder, and use it with their own rights. So only the operator may name one. A researcher could otherwise have nodes write anywhere, and hand a driver a forged save.

**How a job takes it up.** The store could read the archive whenever a piece is missing, which starts sooner. But a job would then depend for hours on files that another run may free, "saved" would need a new meaning, and damage would show in the midst of a pass. Instead the job is held back while all is checked and copied to the disks under new names. Recovery, repair and the collector needed no change.

**Where the index is.** With an index in each pack, a reader must open every pack to find one piece. With all of it in the entry, a pack is bare bytes, and one ranged read gets any piece. The entry of a step with 16 blocks had 30 to 35 kB, beside 92 MB of packs.

**Whole or incremental.** A save shares most items with the one before: checkpoints, and a fit's pairs of vectors. In a gradient of 614,400 cells, the first archived step took 92 MB, and the next, 1,152 steps later, 10.6 MB. Packs are given up once under a quarter of their items are needed. Later, [two chains](bugs/archives-2.md) replaced the one.

**Freeing, with two runs and no lock.** A lease needs clocks, and an object store has no lock. The danger is a run that lists, decides to remove a slower run's packs, and pauses. The slower run overtakes it with an entry that shares those packs, frees the first run's entries, and then the removal lands. Each side therefore writes before it lists, and an entry that shares packs is withdrawn if the listing shows a rival beyond its base. `ARivalsLateRemovalsLoseNothing` tells that story, and loses progress with the rule switched off. An entry never uses another writer's packs, so a run that goes on writes its first save whole.

**Which entry is further.** A counter of saves differs between runs, so a slow run's later number could replace a quick run's later state. The rank is the place in the job. That needed one new count, of coarse evaluations, since dozens of saves lie between two evaluations.

**A failed check.** Removing that pass's entries could remove both that are kept, and with them the whole fit. An empty mark instead says that those entries count only up to the start of their evaluation. It is put before the leader acts on the failure, which may refuse the job.

**One machine.** Saving every 2.5 s, as on several, would make a lone node pay for saves that only the archive reads. So its driver saves once a period, and when it is told to end.

## What it costs

The machine was shared and busy, and had no counters of instructions. Runs with and without an archive were started side by side, four times each, and one more was sampled with `perf`. Its share counts the samples in the archive's code and in all reads of the store. The cases are those of `bench/archive_cost.py`, the last three made smaller.

| fit | nodes | entries | written | processor time, with / without | share of the samples |
|---|---|---|---|---|---|
| 24 x 16 x 8 cells, 12 blocks, 17 iterations | 2 | 17 to 22 | 1.2 to 1.5 MB | 1.09, 1.08, 0.97, 0.94 | 0.30% |
| 32 x 32 x 32, 64 blocks, 6 iterations | 4 | 14 | 7.0 MB | 0.92, 1.04, 1.00, 0.97 | 0.62% |
| 48 x 48 x 24, 4 blocks, 6 iterations | 1 | 14 | 10.2 MB | 0.98, 1.00, 0.95, 1.08 | 0.25% |
| the same | 4 | 14 | 10.2 MB | 0.99, 1.06, 0.99, 1.04 | 0.39% |

The ratios' median is 0.995, and their noise is larger than the target of 3%, so the samples are the better figure. In the first case 58% of the samples had no frame of adhex's; of the others, the share is 0.7%. [A later run](cluster-archive.md#what-it-costs) was on a quiet machine.

`archive/pace` skips iterations that are too quick to pay for their writes. Its costs for each object, piece and byte are guesses, within about three times of the samples. A fit of 0.13 s an iteration archived about one in five.

## What was tried against it

| trial | outcome |
|---|---|
| 200 kills of the client and all nodes, about half of them within a sync, rename or removal in the archive | every run went on to the undisturbed digest and receipt |
| a gradient of 8,000 steps on 8 nodes, told to end 3,600 steps into its reverse pass | it had ended after 1.5 s, and went on from there on 4 nodes, to the same digest |
| the same on one node | 3 s; it went on with 3 nodes |
| a real tmpfs that filled up, and one that turned read-only | one warning each, and the fit finished |
| 1,500 simulated stories of up to three clusters at once, with an archive that fails | they found the two faults below, and then passed |
| 216 simulated machines, and then 64 | the same bits; the longest turn of an event loop counted 3.6 ms. With 1,000 the simulator had not finished after ten minutes |

## Wrong guesses

- **That `[resources]` may simply change,** since they move no bit. With another `save_every`, a regular save fell within one of the saved beat's segments, and broke an invariant in 2 of 151 stories. The segments are now cut again. A directed test with random resources passed without the fix, twice, so the test looks at the plan itself.
- **That a put which fails has failed.** In bd5f6899 such an entry was removed as garbage, though it was whole and the furthest. Four of 1,500 stories showed it. The next listing now confirms it.

## A second tester

Another model, which had written none of it, used it from the manual. It ended forward runs, gradients and fits of many kinds 136 times in all, by SIGTERM to every process, SIGINT, SIGHUP and SIGKILL, and went on with one to three nodes.
Every digest and array was the undisturbed one. The faults were all at the edges:

| what it did | what happened | now |
|---|---|---|
| `archive="s3://bucket/x"` or `""` in Python | `Path` made `s3:/bucket/x` and `.` of them before the check. The state went to the working folder, which may be scratch | refused, as by the command |
| SIGHUP to Python | it died with nothing archived, against the manual | as SIGTERM |
| a kill while the result was moved into an empty `--out` | the arrays stood in the way of every later run | the draft lists its files first, and the next run moves them back into it. Deleting them would have been shorter, but nothing in a user's folder is ever deleted |
| the finished command again, with another `--format` or after an array was removed | exit code 0, and no such file | an error |
| two runs at once with one `--timeline` | the slower failed at its end. And a finished command passed over any such file in silence | the file stays, and a note says so |
| ending a fit during its error bars | "Its archive has iteration 5", eight times running, as if it were stuck | it also names the evaluation |

Two losses were fixed later: [new numerics](bugs/archives-1.md) and [shared packs](bugs/archives-2.md).

## Left

- A run's archived inputs are read only after an upgrade, so damage to them goes unseen. They also serve [a lasting cluster](cluster-archive.md), which has no client to bring them.
- Packs of a killed write stay until a run gets further than they are, since nothing tells them from a write under way.
- The leader talks to every node for each entry, and not through its tree.
- No real NFS or Lustre was used. One that hides a new file from another machine for long makes a write count as failed.
