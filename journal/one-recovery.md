# One way to recover, and saves that hold the whole schedule

## The problem
A crash may cost at most the work since the last saved step. It cost far more: a node killed 16 steps after a save made a job redo 904,
and 41 of 797 recoveries in a trial passed the bound. The calm run used checkpoints that were only in memory, and a save kept a few
thinned forward states, so a recovery had to rebuild the rest. [Local replay](local-recovery.md) hid that where there was memory for
logs, which the Larchmont run never had.

So every checkpoint that the calm run relies on must be part of the save.

## Which checkpoints, and when they are written
| option | verdict |
|---|---|
| write each as it is made, and read it back from disk | not built. A job of half a second would pay 31 synced writes a block, and a calm run would depend on every disk |
| two levels: saved states at fixed rounds, a binomial schedule in memory between them | not built. On paper a fifth more recomputation with 10 slots and 1,000 rounds, and two schedules to keep in step |
| **a save names the schedule's stack; each entry is written once, with the first save that needs it** | chosen. A short job writes none, the binomial case needs no code of its own, and a slow disk only delays saves |

The driver runs the same cursor as the blocks, so nobody reports which checkpoints there are. A property test holds that a cursor made
from any save computes exactly what the first had left.

## What failed
- **Saves only at the ends of segments.** In the simulator a lagging team then saved every 50 s where a test allows 45, and a job whose
  nodes paused every 6 s never finished. Saves now fall between the ends too, wherever one checkpoint and one tape lead back there.
- **Deleting the rule that waits out repeated pauses.** With segments of 32 rounds that job needs 4.2 s to record a tape, and had 4.3 s
  between faults. The rule came back, keyed on the lost node and no longer on the text of a cause.
- **Planning only for the nodes at hand.** With `memory_per_node` at 120 MiB, two survivors could not hold the tape of three nodes'
  plan. They halved the segments, had checkpoints for every second one, and redid 804 steps. The calm plan now has to fit after the loss
  of any one node, if that costs at most a quarter more rounds. The same crash then redid 60 steps, 36 after the save.
- **Taping a small run whole** was deleted. The leader never gave a job the memory for it, so only tests had used it.
- `co_await (a ? f() : g())` crashes with GCC 12. The routine needs a name first.

## Counting what is redone
The leader's last word of an epoch is up to a heartbeat old, so the figure was too low, and 0 after a quick crash. The survivors now
report how far they came, and the lost node's part is scaled from theirs. Against a count of every round, the error was under two rounds a fault.

That test never lost the leader. A new one has heard nothing of the epoch, so all its work counted: 1,344 steps were reported where 144 were redone.
Each save now carries its driver's standing.

## Against local replay
Nine virtual machines of 4 cores, 512 x 256 x 256 cells in 32 blocks, 800 dense steps, in turns. One digest throughout.

| seconds | local replay (dd6227b) | a new epoch for all, segments of 16 rounds |
|---|---|---|
| calm | 45.0, 52.3, 54.2 | 83.7, 82.5, 47.3 |
| a kill in the forward pass; until the job was back | 62.7; 12.0 | 78.8; 10.8 |
| a kill in reverse; until the job was back | 101.0; 39.7 | 100.4; 49.8 |
| saved in a calm run, GB | 3.7 to 4.2 | 9.2 to 17.2 |

The comparison is spoilt: in all five of the new runs the leader also moved the job off a machine that seemed slow, twice with no save
to go on from. Those disks write about 150 MB/s, a machine that is busy with saves looks slow, and dense checkpoints every 64 steps
are more than they can take. Our guess that the checkpoints would cost 4 to 12% had counted processor time and forgotten the disks.
Short runs have had longer segments since, and a move waits longer for its save.
