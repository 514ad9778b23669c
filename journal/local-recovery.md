# Only the lost blocks replay, and a stalled node races them

## The problem
Rolling every block back cost 27 s for a kill in reverse, and with a node paused every 20 s a job stood still
([fault-costs.md](fault-costs.md)). Most of that was not the lost steps. A lost block's checkpoints in memory can't be rebuilt
without its neighbours' ghosts from the whole forward pass, so everybody rebuilt theirs.

## How survivors outlive an epoch
| option | verdict |
|---|---|
| keep the epoch, and change its placement | not built. The driver's own node could not be lost this way, and fencing and the names of saves would have needed a second form |
| a new epoch, with the passes rewritten as an explicit state machine | not built. The reverse pass waits in five places, with two exchanges under way |
| a new epoch, whose ops wait for the old epoch's coroutine | chosen (ff9c8b9). Stages, saves, fencing and the ledger did not change, and a full rollback is just the case in which no block is kept |

Survivors really run the new epoch's first ops again, so the parameters' ghosts need no log. Only their sweep is picked up where it waits.

Logs hold coded parcels, a fifth of the raw size. A stream that restarted at each save would have coded one parcel in two ways, in two
copies of a block that took different saves. So streams restart at fixed chapters, and a block that enters one midway sends plain values.

A block that has replayed from a save has holes in its log. Tracking them link by link invited deadlocks between two blocks with
different schedules. Such a block simply replays again at the next fault, on its own machine, while the newly lost one does.

## The three trade-offs
17 one-core virtual machines (AMD EPYC), 256 x 256 x 256 cells, 240 steps. The variants ran in turn, three times, each on freshly
started nodes. The fault comes halfway through the reverse pass. Every run with the same blocks had one digest. Undisturbed, 16 blocks
took 19.4, 24.6 and 22.0 s.

| question | variant | seconds | until the job was back where it had been |
|---|---|---|---|
| recovery, after a kill | **the lost block replays** (a74d083) | 27.8, 29.2, 27.2 | 6.5, 7.8, 8.9 |
| | all roll back (the same, with no logs planned) | 32.7, 34.3, 32.4 | 12.9, 13.0, 13.6 |
| a stall of 4.5 s | **race** (a74d083) | 20.5, 26.5, 24.2 | 6.3, 6.6, 6.0 |
| | fence, then move (eeda72b) | 28.1, 42.3*, 25.7 | 9.2, 9.5, 8.3 |
| a lost machine's load | **a spare, 16 blocks** | 27.8, 29.2, 27.2 | 6.5, 7.8, 8.9 |
| | no spare, 64 blocks over 16 nodes | stopped at 73% after 32 s, 26.0, 29.8* | 4.2, 3.9 |
| | the same, undisturbed | 28.9, 24.8, 26.8* | |

\* The leader also moved blocks off a slow machine.

**Replay** wins by 5 s of a 22 s job, and by more in a longer one, since a rollback's cost grows with the steps that are left.

**The race** wins by 2 to 3 s until the job is back, and spares the duplicate's later rebuilding. It is a race between epochs: the
duplicates start when the node is marked down, and the node takes over if it wakes first. The two never compute at once. A true
double run would gain only while the original is awake, and would need two owners for one block in the tree and in the saves.

**Finer blocks** recover twice as fast, since four machines replay a quarter each. But they cost a fifth more in every run, fault or
none, for their ghosts. The default stays with large blocks and a spare; without a spare the lost blocks are still spread.

## What failed
- **Logging every link.** It made any block movable on its own, and we guessed 4% for it. On four nodes of four threads, packing went
  from 3.0 to 12.7 ns a cell-step. Links inside a node are not logged since 87fe670, and its blocks replay together.
- **Rebuilding a stretch at once.** A replaying block recomputed everything between two forward saves when it first needed any of it,
  and all its neighbours waited. Since d842bae it does a segment at a time. That can help only where nodes have idle
  time. The simulator's job with a slow node took as long as before, and we did not measure this change alone on real machines.
- **A slow spare was passed over.** On 33 machines the leader preferred two blocks on one node to a keeper that it had found slow.
  That node had no room for logs, all blocks rolled back, and with a pause every 20 s the job gained 8 steps in each: the one save came
  right after each recovery. Placement now protects the logs, and saves come often while rollbacks repeat.
- A review by a second model found three hangs or false alarms, all where an original comes back: one that stood exactly at a later
  save, one that sent coded values after its duplicate's plain ones, and one whose companion had gone home without it.

## Ghosts were sent twice
A block that waits asks its peer what it has sent, and asks again for what has not come. That is sound only if the answer can't
overtake the parcel, and on real links short messages did overtake long ones. The simulator's links keep their order, so it never
showed. We found it by reading. Ghosts now stay in order (eeda72b). The same 400-step job on 33 machines took 67 s before and 21 to
25 s after, but on another day's machines, and a later run on busier hosts was nearly twice as slow again. We have no alternating runs.

## Finding a dead node sooner
A killed process's machine refuses connections, which no live node's does. Using that, a node is marked down after 0.3 to 0.6 s instead
of 2.1. Two deaths 0.3 s apart then cost two epochs, which a test forbids, so the next epoch waits two heartbeats. That gives back
0.7 s of the gain.
