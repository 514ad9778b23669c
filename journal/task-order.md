# The order of a node's tasks does not matter

## The problem
On 16 machines of 4 cores, 512 x 512 x 256 cells without saves took 91 s, and the mean thread worked for 46 of them. The chain of tasks that
[sets the pace](banded-larchmont.md#how-we-found-the-bottleneck) ran its kernel on only 1.7 threads, and a forward round waited 5 to 11 ms
for the network. We guessed that a better order would give the heaviest block all four threads, and let one block's messages travel while
the next computes.

## How we measured
Two runs of one build differ by 15% on these machines, so a gain of 5% can't be seen between runs. The trial build (999795a) changes its policy
every second, by the machines' common clock. A figure is the rounds done in a policy's seconds, over the mean of the seconds around them.
Each is from one run, and is good to 0.02 to 0.09.

| policy | forward | reverse |
|---|---|---|
| the oldest task first; threads help only if no task waits (kept) | 1.09, 0.97, 0.99, 0.99, 1.01 | 1.04, 1.03, 0.94 |
| help a running block before starting another | 1.00, 1.00 | 0.92, 0.89 |
| that, and the heaviest block first | 0.97, 1.05 | 0.96, 0.98 |
| that, and adjoints before recomputation | 0.99, 1.11 | 1.01, 1.02 |
| help first, and blocks in the order of their places, so that neighbours take turns alike | 1.02, 1.01, 1.05 | 1.01 |
| the same, up to four rounds apart | 0.99, 1.00, 1.01 | 0.98 |
| poll for 40 us in place of 3 ms | 0.96, 0.87 | 1.08, 1.04 |

None wins in both passes by more than its noise, so the simplest stays. Six threads on four cores gained nothing either: on one idle 32-core
machine, 8 nodes took 128, 125 and 123 s, against 128, 124 and 124.

## Why
The guess was wrong. The chain's block has few threads because its machine's other blocks have the rest: that machine is full. We added up
each machine's work in 16 phases of the run of 91 s:

| seconds | forward | reverse |
|---|---|---|
| the mean machine's work, over its four threads | 12 | 33 |
| that of each phase's busiest machine | 16 | 44 |
| the time that passed | 32 | 58 |

- **The busiest machine has a third more than the mean.** Four whole blocks can't be dealt evenly in every phase, and the same cell-step took
  5.6 to 10 ns on different machines.
- **In reverse the rest is mostly the network's own work,** which takes 11 to 15% of the same cores, and strips that wait for each other.
- **In the forward pass it is latency too,** and only computing a block's inside before its ghosts have come would hide that. The wavefront works
  in place and needs the ghosts of y and z in every plane, so that is another kernel.

With no waiting at all, the mean machine's work and network would still take about 52 s, where dd6227b took 214 s that day. Three times as
fast is 71 s, which leaves 19 s for all imbalance, latency and saves.

## What we weighed and did not build
**A smaller past for the ghosts' codec.** It reads and writes 64 bytes for each value, and that sets its 4 ns. Two terms in place of six would
halve it, but send 1.2 bytes more, which cost as much here.

**Dropping the gate's adjoint ahead of the front.** Where `h` is still exactly 1, no earlier step seems to have depended on it, and a zero codes
to nothing: about a quarter of the reverse pass's bytes. But a voltage that only grazes the gate's ramp leaves `h` at 1 by rounding, with a
derivative of up to 4e-9. Beside a conduction block that could pass the bound of 1e-12, and nothing would show it.

**Rounding the ghosts.** It would halve the bytes, for perhaps a tenth of the time, and spend the same bound.
