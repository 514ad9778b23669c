# Ghost depth, predicted ghosts, and no logs

## The problem
On the small virtual machines of the cluster runs, a byte traded costs about 7 ns of CPU, in tunnels on the cores that also compute.
A plain TCP probe moved 800 KB to two peers in 9 to 10 ms. One node of the largest run has 5 to 9 MB of ghosts for each round, and a
round of the forward pass computes for 15 to 30 ms.

## The three trade-offs
16 machines of 4 cores (AMD Zen 5), 512 x 512 x 256 cells in 64 blocks, 400 steps, no saves. The variants ran in turn, twice, each on
freshly started nodes. We had planned a third turn and cut it short. All four are in commit 84a0444.

| variant | seconds | GB between nodes | packing, thread-seconds | digest |
|---|---|---|---|---|
| **k = 4, predicted, exchanged again** | 28.2, 27.5 | 10.4 | 103, 104 | a62b3a9a |
| k = 2 | 36.4, 34.7 | 7.7 | 110, 107 | 1e4baa88 |
| raw ghosts | 30.3, 28.7 | 28.7 | 60, 60 | a62b3a9a |
| recomputed from logs | 26.3, 26.2 | 8.0 | 101, 102 | a62b3a9a |

**Depth.** k = 2 sends a quarter fewer bytes, and loses by a quarter, because the kernel is bound by memory. In the bare kernel on
these machines k = 6 and 8 were slower too. We did not build the variant of k = 2 that keeps the innermost layer of `h`.

**Prediction** wins by 4 to 7%. We had expected far more from a third of the bytes. But the slowest machine sets the pace, its time is
mostly the kernel's, and once the exchanges overlapped the computing ([overlap.md](overlap.md)) only their CPU was left to save.

**Logs** win by 5 to 7%, and we removed them all the same. A memory budget has to hold for the worst case, which is the raw size:
9.2 GB for a node of the largest run, beside about 10 GB of state and checkpoints, in 12.5 GB. Even the coded size of an inner node,
about 3.5 GB, does not fit. A log of only the rounds that surely fit would have gained 1 to 2%. They came back for the sake of
[local recovery](local-recovery.md), for jobs that have the room, with a budget that is enforced instead of assumed.

## Which predictor
Bits for each value on one link of a 384 x 192 x 8 stand-in, over 4,000 steps at k = 4, with one width for eight values. These were
computed offline from a dump of that link's parcels.

| order | 2 | 3 | 4 | 5 | 6 | 8 |
|---|---|---|---|---|---|---|
| `v`, by differences | 40.6 | 35.5 | 30.8 | 27.8 | 26.0 | 23.0 |
| `v`, by ratios | 37.2 | 31.4 | 25.9 | 22.0 | 19.9 | 16.5 |
| `v`, by differences of the bits | 41.0 | 37.6 | 34.8 | 33.5 | 33.7 | 34.4 |
| `h`, by differences | 16.8 | 12.1 | 7.2 | 4.1 | 4.6 | 5.5 |
| `h`, by ratios | 2.7 | 3.0 | 3.4 | 3.8 | 4.3 | 5.4 |
| adjoint of `v`, by differences | 46.5 | 43.0 | 39.6 | 36.3 | 33.1 | 27.1 |
| adjoint of `v`, by ratios | 38.6 | 33.7 | 28.9 | 24.7 | 21.8 | 21.0 |
| adjoint of `h`, by differences | 48.6 | 46.1 | 44.5 | 42.3 | 40.7 | 37.2 |
| adjoint of `h`, by ratios | 41.6 | 37.5 | 33.3 | 30.2 | 27.6 | 24.0 |

Ahead of a front `v` grows exponentially, and its adjoint decays so, which ratios follow and differences don't. Commit c78c737 has
both. In the engine, orders 3, 4 and 5 sent 1,078, 947 and 841 MB of a raw 2,632. Order 5 is the last whose past fits 32 bytes a
value, with its two highest terms as floats. Coding costs 3.2 ns a value and decoding 2.1 in the cache, and about 4 each from memory,
so a longer past would cost about what it saves. The past restarts with each segment, which is why the engine's factor of 2.8 to 3.1
is below the table's.

## What failed
- GCC 12 crashed on the first version, written with vector types and `target_clones`. Plain loops under `omp simd` compile well.
- The first working version took about 15 ns a value for both ends, on an overloaded machine. It unpacked eight values one by one and
  then loaded them as a vector. It now does the bits and the arithmetic in turn for 256 values.
