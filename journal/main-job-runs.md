# The main job against 0.3.0, as changes arrive

## With rounding, checks for flipped bits and a timeline (cd8428d2)
`adhex bench larchmont --shape 512 256 128 --blocks 4 2 2 --nodes 4 --threads 4`, in turns, on one quiet 32-core AMD EPYC guest with AVX2 only.
Each block has the full size, and the network is loopback. The parts are thread-seconds.

| | seconds | kernel | packing | saving | ghosts, GB | saves, GB |
|---|---|---|---|---|---|---|
| 0.3.0 | 96.9, 100.9, 84.6 | 1,015, 1,089, 928 | 143, 153, 137 | 24, 24, 20 | 11.0 | 10.8, 10.4, 10.0 |
| cd8428d2 | 93.2, 91.4, 86.1 | 1,008, 985, 941 | 139, 139, 132 | 36, 33, 35 | 5.0 | 7.6, 7.5, 7.7 |

The medians differ by 1.06, which is inside 0.3.0's own range, so it is no gain yet. [The kernel's gains](kernel-instructions.md) about pay for the checks.
Ghosts are 0.45 of what they were and saves 0.73, which loopback hardly rewards; no run with a costly network has been made. Saving takes half as long again, for [the checks before each save](saving-changes.md#why-saving-took-longer-than-in-030).
Packing did not fall with the bytes: [it waits on memory](rounding.md).
