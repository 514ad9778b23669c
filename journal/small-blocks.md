# Small blocks: cheap to pass on, dear to fetch

Stand-ins for a large run are small grids in many blocks. Ours is a gradient on 65 x 63 x 33 cells and 4,000 steps, in 8 x 8 x 8 blocks
on 16 threads. A block has about 260 cells and takes one step a round, and no tile can sleep in it. That makes 6.1 million rounds of
a block, with about 20 messages each. The aim was at most 5 times the time of the default blocks.

"Zen 3" is an idle guest of 32 cores, and "Zen 4" one under a load of 60 to 120, where we compared processor time. Times are the
result's `seconds`, of every run. Storing the inputs' small pieces and fetching the result took 2 to 3 s more.

## The problem
At dd6227b every message passed the event thread, and the job took 337 s against 4.2 in the default blocks. Since 4228d80 the thread that
ran a block hands its messages over and starts the blocks that are then complete. That left a block's round at 36 us on Zen 4. In a
job of 32 such blocks, which fits the caches, it was 13 us. And on Zen 3, with the pool's one queue, 16 threads were busy a third of the time.

## What was tried
Zen 3, 1,000 steps. All rows have the allocator below.

| which thread runs a block | seconds | busy thread-seconds |
|---|---|---|
| any, from one queue under the pool's lock | 15.3, 14.4, 14.2 | 81 |
| the one that ran it last, from a queue of its own | 7.7, 8.1, 7.6 | 93 |
| the same, polling for 200 us when there is no task | 7.8, 7.6, 7.7 | 92 |
| a fixed one, for a slab of blocks; idle threads steal | 6.3, 6.4, 5.9 | 75 |

The first three were switches in one trial build, which is not in the history. We took the last (32e59c7). It wins because a block's
neighbours stay on its thread, while stealing scatters the blocks of the second. A thread goes on with short tasks for 2 ms before it takes the pool's lock again, so jobs still get
fair shares. Only blocks that are estimated at under 100 us a task, and at least two for each thread, are treated so. All others keep the strict
order of ranks.

We had expected that a fixed thread would bring a round near the 13 us. It stayed at 48 us. By our count a block touches 90 KB in a
forward round and twice that in reverse, so the job does not fit the third-level cache however it is dealt out.

| 800 steps, blocks in Morton's order (c513508) | seconds |
|---|---|
| as it is | 5.5, 5.6, 6.3 |
| small arrays and the heap on huge pages | 5.2, 6.1, 5.8 |
| the same with `round_steps = 2` | 4.6, 4.6, 4.8 |

- Morton's order showed no gain over slabs, but the two were timed on different guests and the exchange had changed between them. We kept it, since it
  leaves more messages on one thread.
- Two steps a round would gain a fifth, but change the bits and nearly double the ghosts' bytes. The default stays.
- A node has one heap, and the C library keeps only blocks of up to 1 KiB on a thread. A round's buffer of messages, its crossings and its pipeline's
  stages each took the heap's lock, and now come from `base/recycling`. We did not time that apart.
- Each link waited by itself for its few lines of tables and cells. Fetching all links' first (49f420d) took packing from 4.1 to 4.6 s down to 2.9 to 3.2 on one thread
  of Zen 4, and the job by 16%.

## The result
Zen 3, 4,000 steps, on two guests of one kind:

| | seconds | 512 blocks take |
|---|---|---|
| 512 blocks (49f420d) | 22.7, 21.4 | |
| default blocks at dd6227b | 6.3, 6.4, 5.7 | 3.5 times as long |
| default blocks at 49f420d | 1.7, 1.6, 1.4 | 14 times as long |

So the aim is met against the default blocks as they were, and missed against today's. Those now compute only about 40% of the cell-steps, and share their
four blocks among more threads.

## What is left
A round is bound by the latency of memory, all over: in the last runs 38% of it was packing, 43% the kernel, and 19% mailboxes and the rest. A message has a header of over 100 bytes for
13 values on average, and is moved three times. Only stepping a thread's blocks as one box would remove that. But these jobs exist to exercise the
exchange, and the order of a gradient's sums belongs to the blocks.

A second profile (300 steps, 4 threads, loaded machine) was flat: no function had over 4.5%. `halo` had 26%, the kernel 23%, mailboxes and their locks 16%,
`sweep` 9% and the operating system 11%.

A thread takes its blocks round by round, so each has left the cache when its turn comes. Other orders should have kept some in it, and gained nothing
that the noise would show. They were switches in a trial build. 300 steps on 16 threads, at a load of 50 to 70, with one digest throughout:

| a thread's next block | user seconds |
|---|---|
| the earliest round, first come (kept) | 14.3, 14.1 |
| the earliest round, last come | 13.6, 14.8 |
| the latest round, first come | 15.0, 15.5 |
| the latest round, last come | 14.8, 15.8 |
| the last to come | 14.3, 14.6 |

At 41d4a30, at a load of 20 to 27, the whole job took 16.1 and 22.1 s in 512 blocks, and 1.9 and 2.1 s in the default ones: 8 to 11 times as long.

At f251fcb, on idle Zen 3, `adhex bench larchmont --shape 65 63 33 --nodes 1 --threads 16` took 21.5, 21.9 and 23.6 s with `--blocks 8 8 8`, and by turns 0.97, 0.99 and 1.00 s in the default 2 x 2 x 1.
That is 22 times as long, with the same loss. The default blocks compute 0.24 of the cell-steps and the small ones all, so a computed cell-step costs 5.3 times as much.
