# Every recovery is a new epoch, and no saved item's name is used twice

## The problem
A job must go on after the loss of any node, the driver's and the leader's too, with the same bits and a receipt that counts each
contribution once. Each kind of loss could have had its own path, and each path would have been rare and poorly tested.

## What we chose
There is one path. Any trouble ends the epoch. The leader starts a new driver, perhaps on the same node, from the last recorded
save. Moving a job, draining a node and repairing a ledger that disagrees use it too. Survivors keep their blocks' geometry, inputs
and buffers for 5 s, so a new epoch loads only the blocks that moved.

A block and a driver are coroutines. Their frames are never saved: a save is explicit data, and a resumed job starts new coroutines
from it. `SavedSteps.ACrashAfterEverySaveChangesNothing` starts a new epoch, on another placement, after each of a job's 40 saves.

An item is named by (job, epoch, save, name). Naming it by its content's meaning alone, such as (job, step), would have let two epochs
share pieces. But a job that falls back writes an earlier step again, so "this item is garbage" could stop being true, and a deposed
leader's word could delete a live checkpoint. With names that are never used again, garbage stays garbage.

## When to save
| option | verdict |
|---|---|
| a fixed interval in steps, from an estimated rate | not built. On small virtual machines the real rate was a fifth of the estimate, so a "5 s" interval would have been 25 s |
| each node skips a save if its last is still being written | not built. Two slow nodes out of phase would never complete one |
| the driver names a round just ahead of the fastest block | chosen. A block that hears too late only leaves that save incomplete |

The accumulators are six padded fields, and the folded gradient is two. So a reverse save at a fold is under half the size. We first
folded every 64 rounds and let the driver save between folds. On 16 machines of 4 cores, with 512 x 512 x 256 cells and 500 steps, a
run took 29 to 34 s without saves, and 38 and 50 s with them; the slower run wrote 14 GB. Folds now come every 32 rounds, and the
driver waits for one.

## What it costs
After a loss in reverse at step p, the lost blocks' checkpoints in memory are gone, and they can't be recomputed without their
neighbours' ghosts. So all blocks recompute up to p forward steps. Forward saves shorten that only by one segment each.

A replay of the lost blocks alone came later ([local-recovery.md](local-recovery.md)). At first we did not build it. It needs logs of what the neighbours sent, and those do not fit beside the largest
run's checkpoints ([ghost-bytes.md](ghost-bytes.md)). With one block on each core it would also take as long as the rollback does, unless
the lost blocks were split.

## Bugs that we made
- A subtree that was between two stages merged into a report that looked older than its last one. Its parent dropped it, with the
  silences in it, and the job hung. The simulator found it.
- A move waited 10 s for a save. With rounds of over 5 s it never got one, and threw away minutes of work each time (one seed in
  30,000). It now waits up to half as long as the unsaved work took.
