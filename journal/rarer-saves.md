# Rarer saves, where they are dear

## The problem
We took saves for a third of the bytes. That is so on 16 machines. On 8 they were **half**: 19.7 GB beside 18.9 of ghosts, in `bench larchmont --shape 512 512 256`.
Saves came every few seconds, however large. With half the machines a job takes longer, so it saves more often, and each save takes twice as long of each thread.

| on 8 machines, single runs | saved GB | a thread's seconds: saving, disks, network and tunnels |
|---|---|---|
| the default: 40 saves | 19.7 | 20.6 |
| `--save-every 512`: 15 saves | 12.4 | 18.0 |
| `--save-every 0` | 1.6 | 11.9 |

The reverse pass had seven eighths of the seconds of `saving`. From those and the bytes, we put a save there at 100 ns for each of a thread's cells.

## The options
| option | verdict |
|---|---|
| a better codec | [Measured before](saving-changes.md): 6 to 12% of the bytes |
| saving every second checkpoint | It would gain about 2 s here, and cost about 4 s after each move or fault. Half of these runs moved. Not built |
| a longer interval in both passes | Checkpoints are written however seldom a job saves, so the forward pass has nothing to gain |
| one longer interval for all jobs | A job on many machines would gain little, and it meets more faults |
| **in reverse, an interval that holds saves to 2.5% of the time, and is at most 10 s** | Chosen. It follows from the cells for each thread: 8 s on 8 machines, 4 s on 17, and as before for small jobs |

Such a job also waits longer for a fold, where a save is half the size. After repeated faults the pacer still saves every second or two.

## The result
In [three turns](packets.md#together) on 8 machines, saves fell from 19.6, 19.7 and 18.7 GB to 14.0, 13.8 and 13.4, and `saving` from 2.8 s of a thread to 1.5. On 17 they fell from 11 GB to 10, in runs that did not move.
With the bytes' own price that is about 3.5 s of 125. It was not timed alone.

**The price is in faults.** A kill in reverse on 8 machines now loses about 4 s of work on average, where it lost under 2. So it pays unless a job meets a fault in every run or two. No kill was timed on real machines.
Most of what is left is checkpoints, whose number the segments' length sets.
