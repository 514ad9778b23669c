# Stages that any thread takes, and more blocks under a mask

## The problem
On 32 threads the ventricles' gradient spent a quarter of its time polling. A strip spun behind its leader, all seams waited for all slabs, and a block's own thread spun for its last strip. On small machines, one thread whose core the host took stopped the other three.
We expected 1.15 to 1.25 from removing those waits.

## The options
| option | verdict |
|---|---|
| a fiber for each block's task, which the thread that ends its last strip resumes | Not built. The ghosts' code and the scratch keep values in a thread's memory across pipelines, and one pipeline runs inside a `catch` |
| a graph of small tasks, with a lock for each | Written, and not run. A stencil's tile passes a mark every few microseconds, so 32 threads would have met at that lock |
| **stages that are put down where they would wait** | Built, and removed again |
| a block that recomputes beside its own reversal | Not built: both are one coroutine |

A stage is a row of steps with a leader, and with stages that must have ended. Steps take no lock. A follower that has caught up waits 40 us at most, and is then put down with its scratch. A seam needs only its two slabs, and its waiting sums are a stage too.
An idle thread takes from the block that has the most work left for each thread on it. So does a block's own thread while its last stage runs elsewhere.

## Where the work goes
These are counts for the ventricles, from before the reverse pass took only the band's core. A pass has 6.64 billion awake cell-steps.

| blocks | 5 x 4 x 3 | 3 x 3 x 2 | 7 x 6 x 2 | 8 x 8 x 4 | 6 x 6 x 1 |
|---|---|---|---|---|---|
| cells computed for each awake one | 1.16 | 1.10 | 1.11 | 1.14 | 1.09 |
| lanes for each awake cell | 1.31 | 1.18 | 1.21 | 1.33 | 1.14 |

The first column is the gradient's, and the others are of a forward job with a wider band. Cuts along z cost most, since ghosts 4 deep fill half a line. On 32 threads a fifth of the lines lie in seams. A slice has 164 lines forwards and 132 in reverse, which the cache decides.

## The first trial
Each figure is one run of the ventricles on a Zen 3 guest of 32 threads, whose host took 0.5 to 1.8 s from each thread. The rows ran in this order, but for the repeat, which was last.

| seconds | all | the mean thread's kernel | polling |
|---|---|---|---|
| before | 34.1 | 18.7 | 9.5 |
| stages that are put down, and an even pace of recomputation | 36.1, 32.8 | 21.4, 21.6 | 8.6, 6.7 |
| without the even pace | 35.3 | 21.5 | 8.4 |
| 6 x 6 x 1 blocks | 42.6 | 25.5 | 12.0 |
| 8 x 8 x 1 blocks | 40.1 | 27.1 | 8.3 |
| cuts for 1.5 times a block's share of the threads | 34.8 | 22.8 | 6.8 |
| one strip for each thread, not two | 32.7 | 20.9 | 7.2 |
| half as many slabs | 31.8 | 20.0 | 7.6 |
| 6 x 6 x 1 blocks, and rounds of 8 | 43.7 | 25.9 | 13.0 |
| a follower begins 12 planes behind, not 4 | 34.0 | 19.8 | 9.6 |
| 4 x 4 x 1 blocks | 43.3 | 25.5 | 13.4 |

On the slab of 384 x 384 x 128 cells and 1,600 steps, polling and idling fell from 4.2 s to 2.1. But the kernel rose from 18.4 s to 19.7, so the run took 25.0 s for 25.6.

**Two guesses were wrong.**
- **A waiting thread is not a lost thread.** Two threads share a core, and all share the memory. So most of what polling lost, the kernel gained.
- **Fewer lanes are not less work.** Blocks without cuts along z have 13% fewer lanes, and took a fifth more in the kernel. Their rows are 52 lines wide, and a slice handed on its carries for the whole width.

We traced the chain of tasks that sets the pace. Of 32.8 s, it spent 24.4 in strips, on 5.5 threads; 2.8 in other shared work; 3.6 on one thread; and 1.3 between the passes. No task of it waited for a thread.
It had a fifth of all the work. Cutting its block finer gave it no more threads, since a slab is at least 12 planes thick, and a seam is as slow as half a slab. So the busiest block has to be smaller.

## The second trial
It has the band's core and the kernel's later fetches, on a calm Zen 3 guest. Each figure is one run. The new stages have one strip for each thread.

| the ventricles, seconds | all | kernel | packing | polling and idling |
|---|---|---|---|---|
| 5 x 4 x 3 blocks, as before | 26.1, 25.5 | 16.3, 15.9 | 1.3, 1.3 | 7.5, 7.5 |
| the same with the new stages | 26.4 | 17.0 | 1.4 | 7.1 |
| **7 x 6 x 3 blocks** | **23.0** | 15.1 | 1.6 | 5.4 |
| the same with the new stages | 24.5, 25.2 | 16.8, 17.3 | 1.7, 1.8 | 5.0, 5.1 |
| and half as many slabs | 23.7 | 15.1 | 1.7 | 6.0 |
| or `pause` between a poller's yields | 23.7 | 18.7 | 1.9 | 2.0, since short waits then go uncounted |

With the new stages, the slab took 9.7 s for 9.9 in 1,000 steps, and an acoustic gradient of 2.6 million cells took 2.4 s for 2.2. On 17 machines of 4 cores, the stand-in took 77.1 and 72.5 s as a first job, for 77.9, and 65.3 and 74.4 as a later one, for 66.2. That build also had the kernel's later fetches.
They won only on a host with twice as many busy threads as cores. There two blocks on four threads took 4.4, 6.4, 5.8, 4.4 and 4.5 s, against 6.4, 5.3, 8.5, 6.1 and 6.3. With half as many slabs they took 5.7 in the median, since strips that follow each other share each stall.

## The choice
**A grid with a mask asks for twice as many blocks.** That gains 1.12 on the ventricles, by one run against two, and 1.05 and 1.08 with the new stages. No other masked grid was timed, and no cluster. Rounds stay as they were.

**The new stages were removed.** They gave the same bits and passed the thread sanitizer, but were 300 lines more, and no faster on a quiet machine. The code is in 81948d43, without the trials' switches.
Polling and idling are still 23% of the ventricles' time and 18% of the short slab's, for an aim of 5%.

They may pay once the kernel moves fewer bytes, so that an idle thread is a real loss. Until then, these look better:
- **Cheaper seams.** Half as many slabs made the work a tenth less in both trials.
- **The busiest block's work on one thread.** The largest parts are adding the ghosts' adjoints, rounding the gradient, and the paths between the passes.
