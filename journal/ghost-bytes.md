# Ghost depth, predicted ghosts, and the cache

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
about 3.5 GB, does not fit. A log of only the rounds that surely fit would have gained 1 to 2%. Sleeping tiles changed that: see "The cache" below.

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

## The cache
With sleeping tiles and blocks placed by phase, nearly every link crosses the network. On 16 machines, 512 x 512 x 256 cells sent 91 GB
of ghosts, and a thread packed for 18.5 s beside 51 s of arithmetic. A third of the messages were for recomputation.

A block now keeps what it received (a193746). On 160 x 128 x 64 cells in 2 x 2 x 1 blocks on four local nodes, 3,200 steps at k = 4:

| | MiB of ghosts | bytes for a value of the receipt |
|---|---|---|
| exchanged again (04c6b12) | 956 | 4.45 |
| the cache, and sleeping links silent (899d940) | 718 | 3.34 |
| and the codec below (8ddf1a0) | 658 | 3.06 |

The gain is a quarter and not a third, since adjoints cost nearly twice what states do. At k = 8 the same run sends a third more (850 MiB
against 641, at a4872f5), in half the messages: the guess has twice as far to go.

**Whose memory.** The old objection was that a budget must hold for the worst case. The checkpoints' budget does, and coded checkpoints of
awake tiles use about a quarter of it. The cache takes the rest, and gives way to each new checkpoint. So it asks for no memory of its own.

**Who decides.** All or none for a segment, decided by the driver, would let one crowded block or one moved block cost every link its
cache, and so a fault would slow the whole rest of the reverse pass. One exchange before the reverse pass tells each neighbour which rounds
are held instead. After the loss of a node only its blocks are sent their ghosts again, which a test checks.

**Where a replay starts.** Restarting the coder at each segment would cost about 3.5 bits a value in segments of 32 rounds, by the table
of orders, and twice that in 16. The receiver copies its decoder's past instead. That is 32 bytes a value for each segment, in memory only.
We did not build the restart.

**Silence has two prices that we had not expected.**
- If a link carried values one way and nothing back, the sender could get any number of messages ahead, and would have to keep them all in
  case one was lost. So a link is silent only if both ways are.
- A block whose links all slept would finish the reverse pass at once, and pass the place of every save before it was ordered. So sleeping
  links carry an empty message in every fourth round. The forward pass needs one every 8 steps anyway, for the state of the tiles.

## A sixth term, and vectors
Bits for a value on one face of that run, offline. The first two columns are forward, the others reverse.

| guess | `v` | `h` | of `v` | of `h` |
|---|---|---|---|---|
| five ratios, as before | 29.7 | 4.6 | 31.2 | 35.3 |
| five differences | 35.9 | 4.4 | 36.7 | 43.5 |
| each value stops at its smallest term | 29.7 | 4.2 | 31.0 | 35.2 |
| the best order and kind for each tile | 29.6 | 2.9 | 30.8 | 34.8 |
| the same for each 8 values | 29.9 | 3.8 | 31.0 | 35.0 |
| **six ratios, the last four as floats; one width for 16; uniform tiles skipped** | 26.7 | 4.3 | 29.5 | 33.7 |
| seven, the last two in 16 bits | 25.2 | 4.7 | 29.8 | 33.2 |
| eight, in 40 bytes | 24.8 | 5.1 | 30.4 | 33.6 |

We expected a choice of order to pay near the crossings, where each seed is an impulse. It gains 1%. The third term never needed a double,
so a sixth fits the same 32 bytes. In 62% of `h`'s tiles nothing changed in a round, and those at rest now keep no past. Guessing `h` by the
cell model's step could gain at most 4.3 bits on three values in seven, 4% of both passes, and would tie the codec to the model. We did not
build it. Without rounding, which would spend the error's margin, the bytes are near their floor.

Eight lanes now pack bits side by side. With the past in memory, on a machine with three times as many threads as cores, coding takes 1.8
to 3.0 ns a value and decoding 2.0 to 3.0. Under `omp simd` GCC 12 left the new loop scalar, at 4 to 7 ns, so it is written with vector types,
and chooses by masks. Packing fell from 6.7 to 3.8 thread-seconds in the run above, one run each on that loaded machine, in which the kernel's
time also fell by a quarter.

GCC keeps vectors wider than the processor's on the stack, so with AVX2 alone ghosts take 3.3 to 5.6 ns, and a saved field 7 to 8 in place
of 1.1. Four lanes gave 2.4 to 3.4 and 1.2 to 1.7 there, but 2.3 to 3.1 with AVX-512, where eight gave 1.7 to 2.4 in the same minutes. We kept
eight, for the machines that the large runs use. AVX-512, AVX2 and plain code gave the same bytes.
