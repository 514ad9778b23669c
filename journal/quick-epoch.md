# A new epoch is cheap once saves are close and the heir is ready

## The problem
With [one way to recover](one-recovery.md), a fault costs four things: finding it, loading, one tape, and the work since the last save.
On 16 machines one death in reverse had turned 117 s into 178. We wanted 5 s.

We traced five real nodes in network namespaces: four with one block of 128 x 128 x 64 each, and a spare. The job was `bench larchmont
--shape 256 256 64 --blocks 2 2 1 --steps 2000`, with the fault 60% into a pass. The host's 32 cores had a load of about 100, so whole
runs differ by 10 s, and we compare only the seconds from the fault until the job was back at its step.

| | before (04c6b12) | after (7b1fb67, af5f3da) |
|---|---|---|
| a node killed | 2.5, 6.2, 8.1 | 3.1, 3.5, 3.2 |
| a node paused for good or cut off; the driver's and the leader's among them | 10.6, 5.6 | 3.7, 3.4, 5.1 |
| a disk that hangs | not run | no new epoch; saves were once 8.4 s apart |

The two were not alternated, and the kernel and the round's length changed between them. Before, the last save was up to 650 steps back,
or there was none. Now a kill is found and assigned in 0.3 s, loading takes 0.3 to 0.6, the tape 1.1 to 1.6, and the rest is lost work.

## Options
| option | verdict |
|---|---|
| saves 2.5 s apart, or twice their own time, where it was 15 times | chosen. The old rule took a save's time for its cost, but it is written in the background |
| ask for the whole save as the epoch begins | chosen. The stages had fetched one after another |
| heirs load from the first suspicion | chosen. After a pause they are loaded 0.02 s after the assignment, and the 90 MiB of one block had come 0.8 s before it |
| a spare touches its memory in advance | chosen. It took 0.5 to 3.0 s for 1.8 GiB, which a recovery would have waited for |
| a spare builds whole blocks in advance | not built. It can't know which, and arrays of other sizes would not be reused. So it touches one large array, from which any other is cut |
| survivors keep their checkpoints in memory | not built. They read 50 MiB from their own disk's cache in 0.06 to 0.13 s, while the heir takes 0.4 to 0.5 |
| end the epoch at half of the limit | not built. It gains 1 s for a true fault, and loses 3 for each stall |
| survivors wait, and keep what they sent | not built, since rolling back met the time here. It was [tried before](local-recovery.md) |

## What failed
- **The first preload gained nothing.** It asked the paused node for its own pieces, and waited 2.4 s. A holder that has been silent for
  0.25 s is now passed over.
- **Saves were 7.8 s apart at the turn.** The pacer chose a reverse fold at the forward rate. It now aims again at each report. We had
  [rejected that](fault-costs.md), since each dip in the rate would buy a large save between folds. So that choice rests on the recent
  peak of the rate.
- **A missed save was waited for, for 8 s.** It is now known to be missed once the slowest block has passed it.
- **On 28 real machines, forward saves drifted to 8 s apart,** and a pause cost 12.7 s. A longer interval held more checkpoints, so the save took
  longer, which lengthened the interval. In the forward pass it is now fixed. There a recovery was `moving` after 1.7 to 4.8 s, so lost work
  was most of the cost: a save took 1.5 to 4 s to write.
- **A new leader held all jobs for 5 s** there, for a listed node that had never joined. Only the first waits now.
- **The simulator showed no gain at all:** seven deaths 10 s apart cost 12.4 s before and 13.4 s after. Its saves take no time, so they
  were already 2 s apart, and its blocks load at once. It checks the paths, and can't price them.

## False alarms
A job ended its epoch as soon as one node missed another, and the leader looked afterwards. So a stall as a job began cost a rollback,
though all were well. The order is now the other way round. The driver still ends the epoch after two more limits, for a fault that no probe shows.

A cluster of 259 machines had needed a limit of 8 s. We could not repeat that, and changed what the code suggested. A node named by a job
had 0.7 s to complete a handshake and answer. A new leader forgot a raised limit, and its lease never grew. The limit's growth with the
size is a guess: no measurement of stalls stands behind it.

## A killed leader
Ten leaders were killed with their etcd on five nodes, with a tiny job submitted every 0.25 s. The next led after 0.05 to 0.3 s, or after
0.7 to 1.1 s, which we take to be etcd's own election. The slowest job was running 1.23 s after its `submit` began.
