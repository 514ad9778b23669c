# Slabs: threads that share a block without following each other

## The problem
A front lies in few blocks, and all others wait for those. In a forward job on the real ventricles, 32 threads worked for 4.9 of 12.6 s. The rest was polling and sleep.

Threads shared a block as [a pipeline of strips](shared-blocks.md). By our reading that has three faults:

- A strip can't pass a plane before the strip below it has. Under a slanting band the strips have their work at different planes, so they take turns.
- Strips lean by a row each step, so a third of a low strip's rows go from core to core, at every plane.
- A block was cut for four threads, or for the pool's size over its tasks, and for eight at most. Its own weight did not count.

## The options
| option | verdict |
|---|---|
| leaning tiles along both x and y | Not built. They keep the order, and so the turns |
| strips that shrink and grow in turn | Not built. It reads nothing more twice, but needs two more calls of a kernel for each slice, and makes slices short |
| slabs that lean forward into the next one | Not built. It reads half as many planes twice as seams do, but under a slanting band a slab's first strip needs its neighbour's last |
| seams that compute a plane of elements again | Not built. Work is in place, so each step would have to keep a copy of a plane |
| **slabs that draw back from each cut, and seams that are handed two half sums** | Chosen |

A cell's K v ends in one addition, of what the planes of elements below and above it give. Each slab leaves its half, and the seam adds them. So no element is computed twice, and no bit changes.
The cost is that 2k - 1 planes at each cut are read from memory again. That is why a block gets only as many slabs as its share of the node's recent work is worth in threads: blocks of equal work on a thread each get none.
Tangents, and rounds that sample a signal, keep to strips.

## What ran on one thread
These shares are of the samples of `bench larchmont --shape 256 128 128 --blocks 2 1 2`. They were not timed one by one.

| work | share | now |
|---|---|---|
| the band's rule reading voltages | 1.3% | It finds a tile's lines before it reads them, and threads share the tiles. Vectors alone gained nothing: it waits for memory |
| filing a round's seeds, and searching them for each strip | 0.6% | They are already sorted, so a slice finds its own by bisection. With no copy, they need no parity of their own |
| sorting crossings | 0.1% | Slices are sorted, and not cells |
| a fold's sums along x | 0.3% | Threads share the rows |

## What each part gave
`bench/sharing.py` on idle Zen 3 guests, in seconds. Each column is one guest, and each figure one run unless three are given. Guests differ by a tenth or more, so only a column compares well.

| | first guest | second | third |
|---|---|---|---|
| **`lone-4` on one thread** | | 24.3 | |
| on four: 0.3.0 | 8.5, 8.8, 8.3 | | |
| before this work | 10.5, 9.2, 9.7 | | |
| strips alone, without the serial work and with a quicker parity | | 8.5 | |
| slabs | | 7.8 | |
| **slabs, and two strips for each thread** | | | 7.9 |
| three or four for each, the last ones lowest | | | 8.0; 8.8 |
| a span of 0.5; 8; 6 MiB | | 8.2; 8.1 | 7.9 |
| **`ventricles` on 32:** 0.3.0 | 11.2, 11.6, 11.9 | | |
| before this work | 12.8, 12.6, 12.2 | | |
| slabs; and with `pause` between the yields of polling | | 7.9; 8.2 | |
| **two strips for each thread** (with `pause` on the second guest) | | 7.6 | 9.1 |
| rounds of 8, with `pause` | | 7.8 | |
| helping the heaviest block first; three strips for each, the last ones lowest | | | 8.9; 8.8 |
| **`corner` on four** | | | 31.5 |
| a span of 6 MiB; the heaviest first, with three strips for each | | | 31.5; 32.4 |

The trials on the third guest are in aad4bd21.

## Wrong guesses
- A third of the samples were in `sched_yield`. We thought that this slowed the other thread of each core, but `pause` gained nothing.
- Taller strips had gained 4% on a loaded Zen 5, so we expected a span that follows the busy threads to pay. On four threads of an idle Zen 3 it gave nothing, and was not built.
- Finer strips do end the waits at a round's end, but add as much work as they save.

## Where that leaves us
0.3.0 and 48eab29a took turns on two more Zen 3 guests. The newer one also has the checks for flipped bits, new packing and pooled tapes, so this is not the slabs' gain alone.

| job, threads | 0.3.0 | 48eab29a | speed | aim |
|---|---|---|---|---|
| `ventricles`, 32 | 12.3, 11.7, 12.3 | 9.4, 9.2, 9.5 | 1.31 | 2.2 |
| `lone-4`, 4 | 8.7, 7.9, 8.8 | 8.6, 9.3, 8.3 | 1.02 | |
| `dense`, 4 | 10.3, 10.3, 11.3 | 10.9, 10.7, 10.6 | 0.97 | |
| `share`, 4 | 51.2, 55.5, 54.2 | 58.5, 60.2, 52.1 | 0.93 | 1.35 |

On the second guest a lone block got 3.1 of four threads, for an aim of 3.5.

In `share` the kernel is now 90% of the time, so better sharing has little left to give. We did not time it without slabs, and so do not know what their seams cost there.
In the ventricles a cell-step takes the kernel 17 to 21 ns on 32 threads, which is several times a lone thread's. We take that for the memory's pace, but rounds of 8 hardly helped.
A seam waits for all slabs, though it needs only two. That is the next thing to try against the polling.

## One machine's share, again
On a calmer AVX2 guest, `adhex bench larchmont --shape 256 128 128 --blocks 2 1 2 --threads 4` took 46.7, 47.8 and 45.8 s with 0.3.0, and 49.3, 46.3 and 46.5 s at 056f30fb, in turns. That is no gain, for a target of 1.35. The kernel is 89% of it.

## Half as many slabs on a large node
Three settings took turns on 32 threads of an EPYC guest, in one build with a switch for each. All gave the same bits. The figures are a model's, in seconds of `bench/versus_build.py`.

| | `ventricles` | `slab` |
|---|---|---|
| a slab for each thread that the block is worth | 24.3, 23.1, 21.2 | 16.7, 16.3, 15.5 |
| **one for every two** | 22.7, 20.4, 21.9 | 15.4, 15.0, 15.0 |
| slabs of at least 24 planes, and not 12 | 25.0, 21.4, 22.3 | 15.6, 14.7, 15.2 |

By the medians it gains 1.06 and 1.09, and in the worst turn 0.97 and 1.04. Nodes of up to 8 threads keep a slab for each, since [fewer were slower on four starved threads](stages-as-tasks.md#the-second-trial). Nothing between 4 and 32 was timed.

Against 0.5.0 the gain is within the spread of the guests: 1.62, 5.94 and 1.24, where 60d35368 had 1.67, 5.76 and 1.16. The ventricles' mean thread now has 12.3 s in the kernel for 14.2, and waits for 6.7 s.
The rooflines in the manual are 33 ns of one of 32 threads for every three cell-steps. Fits have mostly forward steps, so theirs are upper limits.

Three leads were not taken. Taping the first pass would end the only check of its arithmetic. Narrower coarse blocks would gain about 2 s of a slab's fit, with more ghosts on few threads. Shorter coarse runs would change where a search goes, and need their own trial on many fits.
