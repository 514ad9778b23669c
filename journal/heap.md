# The program's heap is tcmalloc

## The problem
Up to 0.5.0 a node allowed the C library one arena, so that freed memory stayed warm and could be counted. That arena has one lock.
`Selection::select` makes a plane's lists anew whenever one of its tiles changes. In a trace of the real ventricles on 32 threads it took 130 to 149 of the
470 seconds that blocks spent in tasks, nearly all asleep on that lock, and their neighbours waited for it.

## The options
These are prototypes on 0.5.0, with the gradient of the ventricles in `bench/versus_build.py`. All kept its digest.

| heap | Zen 3, seconds | Xeon, seconds | cost |
|---|---|---|---|
| one arena | 41.4, 39.4, 40.7, 38.5 | 24.7, 22.4 | |
| an arena for each thread | 26.7 | | a fit's peak rose from 4.0 to 5.4 GiB |
| a cache of our own on each thread | 27.0 | 16.5, 16.0 | code to keep |
| lists mended in reused memory | 31.0 | | it cures one caller |
| jemalloc, preloaded | | 19.1 | |
| mimalloc, preloaded | | 16.7, 15.4 | 13 times the page faults, below |
| **tcmalloc**, preloaded | | 16.6, 15.4 | |

We chose tcmalloc for how it gets memory, since the speeds are alike. It grows one heap with `sbrk`, as before, and reserves little address space ahead,
so plans under `ulimit -v` hold, and the cases that flip bits in `[heap]` still find their targets. It can be told to keep all freed pages, and it lets us supply them.

`app/heap.cpp` is linked into the program alone. It keeps freed pages until `release_spare_memory()`, and grows a heap of over 512 MiB in strides of 32 MiB,
on huge pages that idle threads touch first. That replaces three calls of `mallopt`, and a look at `sbrk` under a lock after every task.

## What it gains by itself
The commit and its parent took turns on a 32-core EPYC guest, with one node. Each job had one digest in all runs.

| job | before, seconds | tcmalloc | gain of the medians | peak GB, before and after |
|---|---|---|---|---|
| the ventricles, 32 threads | 35.6, 36.9, 35.8 | 32.9, 35.8, 31.9 | **1.09** | 7.74 to 7.75; 7.80 to 7.82 |
| `larchmont --shape 384 384 128`, 32 threads | 65.7, 68.3, 75.9 | 65.3, 63.0, 52.0 | 1.08 | 17.2 to 17.3; 17.1 to 17.3 |
| `--shape 48 48 24 --steps 600`, 4 threads, nine runs | 0.25 to 0.33 | 0.23 to 0.31 | within the noise | 0.146; 0.154 |

**That is far less than the prototypes' 1.5,** and we have not shown why. The guest's cores waited 22 to 307 seconds for the host's in each round of these jobs, and longer
in the old build's rounds, so the slab's gain may be the host's doing. The ventricles' mean thread idled 7.2 to 8.3 s before, and under 5 s after.
Their page faults fell from 1.7 to 2.0 million to 0.4 million. A fit was not timed, and nor were the strides apart.

We guessed that the threads' caches, of 32 MiB together, were too small. A second guest ran the ventricles with the new build alone:

| round | its cores' wait for the host, seconds | as built | caches of 256 MiB | mimalloc, preloaded |
|---|---|---|---|---|
| 1 | 18 | 30.4 | 26.2 | 29.8 |
| 2 | 72 | 37.1 | 32.1 | 29.0 |
| 3 | 0.5 | **22.9** | 24.1 | 23.8 |
| peak GB | | 7.80 to 7.83 | 7.92 to 7.95 | 7.89 to 7.92 |
| page faults, millions | | 0.4 to 0.5 | 0.4 | 4.8 to 5.3 |

One build thus takes 23 to 37 s, by the host's load. In the quiet round neither rival gained, and larger caches cost 0.12 GB that the footprint would have to count, so we kept the default.
They were faster in both loaded rounds, perhaps since a thread that loses its core can hold a shared list's lock. That deserves more runs. The old build has no run in a quiet round.

## The roofline, and the bottleneck now
The ventricles have 7.4 billion cell-steps, of 197 bytes each. At Zen 3's 122 GB/s that is 11.9 s, or 6.6 s with no ghosts and no second reads, and the arithmetic takes at most 7.9 s.
So the floor is about 8 s. In the quiet run the mean thread spent 14.8 s in the kernel, 5.4 s polling, 1.2 s packing and 0.9 s idle.
The kernel's bytes come first now, and then threads that poll for each other.

## What it costs, and what is left
- A node is about 8 MB larger.
- tcmalloc gives back memory, but never addresses, where the C library gave back the free top of its heap. Under `ulimit -v` or `-d`, a heap that has once been large leaves less room for `Pages` until the node restarts.
- `base/recycling` probably gains nothing now. It was not timed, and stays.

## Against 0.5.0, on a quiet host
The 1.09 above was measured while the host took the guest's cores away. We timed 5d3235f6 and 6840cc7f again in turns, on one node of 32 threads of an EPYC guest. Its cores waited 14 s for the host in the first run, and about a second in each other one.

| job | 0.5.0, s | with the new heap, s | gain of the medians |
|---|---|---|---|
| `ventricles` | 36.97, 34.50, 32.94 | 24.46, 23.75, 23.36 | 1.45 |
| `ventricles-near-a-fit` | 132.46, 124.89, 117.71 | 102.79, 97.01, 96.63 | 1.29 |

The digests and the cell-steps are equal: 22.08 and 132.96 billion. The later build also has the mended horizon and more checks for flipped bits, but neither saves these jobs any work. The targets are 3 and 9. Near a fit, five sixths of the work is still the dense rerun.

## A growth that was no leak
In one run of the checks on a loaded machine, `test_200_iterations_take_no_more_than_40` failed: a node grew by 4.6 MiB between iterations 40 and 200, where the test allows 4. Six further runs grew by 0.5 to 2.6 MiB.
We then read tcmalloc's own counts four times a second in that fit, and the live bytes by stack. A node that grew by 4.7 MiB held 0.7 MiB more, of connections and the fit's history. Its threads' caches had gone from 4.8 to 8.0 MiB.
They fill slowly, with every size that a thread has ever freed, and nothing empties them below their limit of 32 MiB. With a limit of 1 MiB three nodes grew by 0.3, 0.6 and 2.1 MiB; the last was the leader, whose records grow.
So a node now sets that limit each second to a sixteenth of the heap in use, from 1 to 32 MiB. A heap of over 256 MiB has the caches that it had. The cost for smaller ones was not timed. The test is unchanged.
It failed once more after 0.6.0, by 4.8 MiB, at a load of about 90. In three runs of each, the largest node then grew by 1.1 to 2.9 MiB in 0.6.0 and by 1.3 to 1.5 MiB in the later build, between iterations 50 and 210. So the test can still fail on a loaded machine, and we don't know that failure's cause.
