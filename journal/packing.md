# Packing one tile at a time

## The problem
`bench larchmont --shape 512 256 128 --blocks 4 2 2 --nodes 4 --threads 4` packed for 143 thread-seconds in 0.3.0, and [rounding](rounding.md) had not changed that. The aim was 0.4 of it, with no more bytes. **It was missed:** see the result.

That job applies 7.5 billion ghosts, its recomputation included. A scalar loop hashed each into a buffer of all the block's messages, by a table of 16 bytes for every three to eight values.
The codec read that buffer twice, and up to six words of past. The receiver had a buffer too, and an adjoint was walked three more times to be weighed and rounded.

## The roofline
A cell's line must come from memory once at each end, since the kernel has been through 50 MB in between. A face across z uses half of each line or less, so that is about 2.6 billion lines. Two words of past are 2.4 billion more.
Alone, one core of a Zen 5 reads a line in 2 ns in a stream, and in 2.5 to 4 ns at a face's stride. That would be 11 to 15 s. But the guest on which the job was timed, an EPYC with AVX2 and 16 busy threads, took about 18 ns for a line of cells, however few instructions the loop had.

## What was built
1. A `Walk` moves one tile, four values at a time, and hashes, rounds or weighs them in that loop. A codec takes the tile from the first-level cache. No plain message exists for another node.
2. The tile is packed straight into the predictor's past, where the tile before has just read its oldest round. The receiver stores from its past.
3. [Fitted weights](fitted-predictor.md) need 1.9 words of past, and misses are packed in lanes of 32 bits.
4. Tiles of one shape share their table of runs.
5. The hash became a word plus the product of its halves, which AVX2 can do. It was too weak and [was replaced](tally-hash.md), at some cost, after the times below were taken.
6. An exchange finds the bounds of the awake tiles, and reads no table of a route beyond them.

No digest changed in any job that was compared. The first five were written together, and only their profile tells them apart.

## The result
Thread-seconds, by samples, on guests of one kind:

| | 0.3.0 | with rounding | 1 to 5 | with leaner loops, and 6 |
|---|---|---|---|---|
| moving cells, with weighing and rounding | 57 | 74 | 44 | 47 |
| codecs | 66 | 63 | about 29 | about 27 |
| **packing, as reported** | **145** | **154** | **82** | **85** |
| ghosts, GB | 11.0 | 5.0 | 4.7 | 4.7 |

Each column is one run, and only the first and the last were on one guest. That is 0.59 of the time and 0.43 of the bytes. The job was not timed again after the last change to the fetching, below.

On a loaded Zen 5, before and after, in single runs: 19.4 and 9.2 to 11.1 s for `--shape 256 128 128 --blocks 2 2 2`, and 8.8 and 5.4 for the ventricles' forward run.
Run together on one core, a dense job packed for 2.44 and 2.23 s, and 128 tiny blocks for 2.34 and **2.44**. Dense jobs keep their old predictor.

## What failed, and wrong guesses
- **Fewer instructions gained nothing on the timed guest.** GCC 12 spread a key over a vector with nine instructions, because it lowers a lambda's vectors before it inlines that into a function for AVX2. Mending that is the table's last column.
- **GCC dropped a prefetch.** It takes a function that only prefetches to have no effect, and removes its calls. So irregular tiles were never fetched ahead. With that mended, the ventricles' cells moved in 1.05 s for 1.24.
- Fetching the cells while the codec computes, or two tiles ahead (7d423b81): 12.1 s without, 14.1, 14.4 and 12.4 with one, the other and both, on a noisy host. With no fetching it was 18.0.
- Fetching them all before the tile's own loop was kept. For one face alone on Zen 5, it takes faces across x and y from 0.7 or 0.8 ns a value to 0.55 or 0.6, and leaves z at 0.9. The hint for the first-level cache was no better, and the one that bypasses the caches worse.
- Telling the codec the adjoint's grain (e206b679) changed neither bytes nor time.
- The bounds took the ventricles' searches of tables only from 0.52 to 0.39 s, since finding them reads the mask. **A sleeping block is not free:** it still reads that, and trades signals every eight steps.

## On real machines
In a forward job on 16 machines of 4 cores, the kernel's main loop had 19% of one machine. Moving cells had 4.4%, and the codecs about as much. Both come to some 10 to 15 ns for each line of memory, by our estimate of the values.
For the whole gradient, packing was 24 of a node's 210 busy core-seconds, and [the network](rounds.md) 43.

## Not built
- **Packing as the wavefront leaves a plane.** A tile that is in the cache moves at 0.15 to 0.2 ns a value, a quarter of the time from memory. So this could save up to 35 of the 85 s, and it is the only way that we see to the aim.
  It would have to unpack in the wavefront too, since that is over half of the lines. A plane is an eighth of a tile, so the values would wait in a buffer, which gives part of the gain back. At most that is 2.5% of the job's processor time.
- **One copy between blocks of a node.** They still pass a plain buffer. A direct copy needs both blocks at rest, and additions in plan order. It would save only the buffer's lines, which stream.
- **Sharing a block's additions among threads.** They are 0.6% of its work. Idle threads only decode for them.
- **Fewer copies in the event thread.** Copying was about a twentieth of its samples in a job without saves.
