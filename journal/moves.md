# A job moves once staying has lost it what a move costs

## The problem
On 128 machines whose speeds drift, the leader moved a large fit 8 times in 700 s, each time at a loss. Yet a machine at a quarter of
its speed was relieved only after more than 8 s. Both came from one rule: a fixed wait of 8 s, and a cost that was a guess.

## Options
No fixed wait can serve both, since one move costs 2 s and another 60 s. It is the ski-rental problem: wait until the loss so far
equals the price. The leader measures the price as the time for which a move kept `fraction_done` from a new high.

These are pretended jobs (`tests/unit/node/moving_test.cpp`). The drift is 700 s on 33 machines, whose speeds differ by up to a
factor of two, and one of which falls to between a half and a quarter every 40 s or so. Work is against a job that never moves, as the
mean of three seeds.

| rule | a 60 s job, one node at a quarter | drift, moves of 2 s | drift, moves of 60 s |
|---|---|---|---|
| 8 s and a guessed cost (before 384c346) | 71.9 to 73.0 s | 1.10, in 6.7 moves | 0.64, in 5.0 moves |
| the loss so far against the measured cost (384c346) | 68.1 to 68.8 s | 1.27, in 14.7 | 0.90, in 1.3 |
| and the 2 s that a rate takes to fall count as lost, with a lower first guess in reverse (d4c31eb) | 66.6 to 67.3 s | 1.28, in 15.0 | 0.91, in 1.3 |

So where moves are cheap it makes more of them, not fewer. Where they are dear it still loses 9%: the first move is the measurement.

With real drivers in the simulator, a node at a quarter of its speed in reverse costs a 77 s job 16 s, which misses the target of 15%.
In one traced run about 9.5 s were lost until the job was stepping again, and 6 s later, in short stalls.

## What failed
- The first measure of the cost gave 0.60 in 5.3 moves, no better than the old rule. A new epoch starts at the save, which is beyond the
  last standing that the mover had sampled, so every move seemed over at once.
- Moving at once, without waiting for a save, made no difference for slow threads: 89.6 s against 90.6 s, as the mean of six instants
  that ranged over 7 s. It is used only for [a slow link](slow-machines.md).
- Room for logs was first a preference worth 10%. On real machines a slow keeper's block then went to a node without that room, and
  every later fault rolled all blocks back. It is now a constraint, which only a gain of 2.5 times overrides (1b3b2ff).

## Keepers
Each keeper looked at the leader's claim three times a second, and each look was a synced write on all of them. Without that write, five
idle keepers' etcd takes 4.9% of a core each where it took 6.3% (one run of 15 s each, on one host). The rest was not traced; each keeper's
guard also writes twice a second. That does not explain keepers at 33 to 54% of the others' rate on one-core machines. We allow a keeper
0.3 of a core, a figure chosen to cover most of that range, and give keepers work last.
