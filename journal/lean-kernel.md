# A lean kernel: less to hold, and no faster

## The problem
A gradient's plan asked about 770 bytes a cell, and two thirds of that was the tape: five fields for each awake cell and round. The kernel's resident
arrays took another 188 bytes for each stored cell. A full server also seemed bound by memory, at 117 to 148 bytes a cell-step.

Unless noted, times are ns for a cell-step of a gradient, from `bench_kernel --steps 16 --band 96` on a 32-core Zen 3 guest with AVX2 that ran
nothing else. Its host had other tenants, and runs of one build differ by up to a half. The builds ran in turns.

## The roofline
To bound what fewer bytes could gain, we let all planes share one plane's coefficients and element sums. That gives wrong results, and adds no arithmetic.

| | 4 threads | 32 threads |
|---|---|---|
| fibres in no plane | 29.0, 25.2, 24.0 | 63.4, 60.8, 59.4 |
| the same, with tensors that stay in the cache | 26.4, 26.4, 21.9 | 38.0, 37.4, 38.5 |
| planar fibres | 24.5, 32.7, 21.6 | 48.1, 48.6, 44.5 |
| the same, with tensors that stay in the cache | 24.5, 23.5, 17.8 | 33.2, 34.9, 33.4 |

So 32 busy threads could gain at most 1.4 to 1.6, and four nothing. The floor of 33 to 38 is arithmetic, since two threads share a core. Whatever moves fewer bytes
must therefore add less than half to the instructions. **We read that as room, and it was not enough.** A real job keeps only 70% of the threads busy, and so lies nearer to the left column.

## What was built
All of it is in `model/kernel/rings`, for the three instruction sets.

- **Coefficients in the cache.** A cell has four numbers: two conductivities, and a fibre in a stereographic projection. A planar fibre has one number, and fibres that turn only along z have one row.
  A strip builds its elements' coefficients from these. The padded copy of the tissue went, since its values follow from the four numbers. The projection changes forward bits, and the reference shares it.
- **Two sums a cell.** A strip adds its elements' six sums over four steps in a ring, and contracts them to the two conductivities. A fold fell from 88 to 8 ns a cell.
  Jobs that differentiate fibres keep a tensor for each cell.
- **One state on the tape for four steps.** The reverse pass replays the other three, a few planes ahead of itself. Each strip also replays a margin, so it waits for no other.

**The bits do not depend on the cuts.** Strips lean, so an element's four steps may lie in two strips. Its sums go with the row from one to the next. Those of a seam's planes wait in place.
We first missed that the plane above a seam takes its own elements' part before the part from below. `Slabs.ChangeNoBit` found that, and that plane's part now waits too.

**Gates are no longer run backwards.** A replay gives them forwards, so a tape with every voltage has to give the same bits. It replays the gates alone, which need no neighbours.
That removed `fastest_gate`, its three checks, and the larger tape of models that lack it or vary a parameter.

## All three as the only path lost
| | before | all three |
|---|---|---|
| 4 threads | 22.6, 21.5, 21.2 | 30.9, 31.9, 30.3 |
| 4 threads, planar | 18.6, 19.8, 18.1 | 26.3, 25.7, 25.6 |
| 32 threads | 64.1, 54.9, 55.7 | 58.3, 60.0, 57.9 |
| 32 threads, planar | 49.3, 45.5, 45.8 | 49.9, 53.8, 49.3 |
| 32 threads, `--wall 40` | 65.4, 69.2, 77.0 | 75.6, 76.0, 79.4 |

On busy Zen 5 guests of four cores, with planar fibres, it took 0.9 to 1.9 times as long in 21 pairs, and typically 1.3. Spans of 1 and 3 MiB did no better.

The parts were not built apart. These shares of the old kernel's time on four threads come from the three passes' times and from a profile:

| part | time | bytes that it saves for each stored cell |
|---|---|---|
| coefficients in the cache | +17%; the forward pass on 32 threads went from 10.2 to 11.3 | 32 to 48 |
| two sums | +6% | 16 to 32 |
| replayed steps | +20% | 24 of 40, for each taped round |

So the first and the third are a mode, `Stepper::set_lean()`, for jobs that are short of memory. It changes no bit, and costs about what a second recomputation would.
The second changes bits, so both modes have it.

| bytes for each stored cell, with fibres in no plane | before | roomy | lean |
|---|---|---|---|
| a forward pass | 124 | 110 | 62 |
| more in reverse | 64 | 32 | 32 |
| each taped round | 40 | 40 | 16 |

## What the roomy mode costs
It is slower than the kernel that it replaced, except where all 32 threads compute. Whole jobs ran on one node of 32 threads, and all runs are shown. The host slowed the first pair.

| | before | roomy |
|---|---|---|
| 4 threads | 25.4, 21.1, 21.2 | 24.9, 24.2, 23.8 |
| 32 threads | 78.5, 50.3, 53.1 | 67.7, 53.1, 60.5 |
| 32 threads, with a reverse wavefront of 1.3 MiB for 2 | | 62.5, 47.9, 59.9 |
| the ventricles, in seconds | 40.9, 26.7, 28.8 | 32.9, 29.4, 31.6 |
| `bench larchmont --shape 256 256 128 --steps 1200`, in seconds | 16.4, 10.9, 11.8 | 13.4, 13.6, 13.6 |

We then took the smaller wavefront, checked a replayed state at its last use in place of a second read, and shortened the loop that prefetches.
On one core of a busy Zen 4, the least of 14 runs was still 20.5 ns against 18.3 with AVX2, and 14.9 against 12.8 with AVX-512. The contraction is 6% of the time, and the gates' replay and its check 4%.

Before that tuning, the stand-in on four-core Zen 4 guests spent 1.10 times 0.5.0's thread-seconds in the kernel on 8 machines, and 1.17 times on 17. Each is one pair, and includes other changes.

## Winning some of it back
The forward passes had lost 2 to 10%, and the reverse pass about 30%, so we worked on that. We put switches into one build (0b1d41d6) and changed them between the repeats of one run,
so that a loaded Zen 4 slowed all alike. Each figure is the median of 15 ratios of the reverse pass's time, on one core with AVX-512. The forward pass, which most switches
don't touch, moved by 0.02 and at worst 0.07, so the small gains are near the noise. No switch changes a bit.

| change, by itself | solid | planar | `--wall 30 --band 40` | kept |
|---|---|---|---|---|
| a strip's first step writes its sums, which are neither cleared nor read | 0.98 | 0.98 | 1.00 | yes |
| the cells' loop notes the state that it reads, in place of a second pass | 0.98 | 0.98 | 1.00 | yes |
| the gates' replay fetches the tape 8 lines ahead | 0.98 | 0.99 | 0.98 | yes |
| those three and the contraction's fetches, together | 0.96 | 0.96 | 0.96 | |
| the replay also fetches its ring | 0.99 | 1.00 | 0.99 | no |
| the contraction fetches its records, and its own plane's sums and fibres | 0.99 | 0.99 | 1.02 | no |
| a reverse wavefront of 2 MiB for 1.3 | 0.96 | 0.96 | 0.96 | in roomy blocks, where the second level has 1 MiB |
| of 3 MiB | 0.96 | 0.99 | 0.93 | no: it is more than a busy core's share of the third |
| of 0.7 MiB, to stay in the second level | 1.02 | 1.07 | 1.07 | no |
| cells follow their elements after 32 lines, to stay in the first level | 1.03 | 1.04 | 1.03 | no |
| after 16 lines | 1.06 | 1.08 | 1.05 | no |
| handed rows are not fetched | 1.01 | 1.01 | 1.05 | no |

We guessed that the replay and the contraction waited for their loads, since the profile's samples lie there. Fetching gained next to nothing.
The smaller wavefront had been chosen on 32 threads of a Zen 3, which keeps it. The larger was not timed with all threads of a Zen 4 in the kernel.

Three builds then ran in turns, ten times each, with `--block 32 96 64` on the same loaded host. Each entry has the sum of each pass's least ns, and then the median and the worst of the whole runs.

| | the replaced kernel | roomy, before | roomy, now |
|---|---|---|---|
| solid | 14.1; 14.8, 15.8 | 16.8; 18.6, 22.5 | 16.1; 17.5, 21.2 |
| planar | 11.2; 11.8, 13.0 | 13.2; 14.1, 17.1 | 12.1; 15.2, 15.5 |
| solid, AVX2 | 19.6; 21.8, 30.4 | 23.4; 28.8, 33.9 | 22.0; 28.4, 32.8 |
| `--block 64 64 64 --wall 30 --band 40` | 16.7; 22.5, 28.2 | 19.4; 24.6, 32.5 | 19.1; 23.4, 31.7 |

The planar median is worse, and we have no run on a quiet machine. Two earlier sets gave 0.93 to 1.02 times the time before, but timed the first touch of the adjoint's pages in both roomy builds, as did the switches' runs.

On `bench larchmont --shape 128 128 64 --steps 600 --threads 1`, the profile's samples in reverse were 0.91, 0.97 and 0.83 times those before, in three pairs, with the same results.

**The roomy mode still takes 1.08 to 1.14 times as long as the kernel that it replaced**, by the least times, and more by the medians. The contraction and the replay are most of that.
The contraction has about 86 vector operations for a line and takes about twice their time. The replay moves 21 cache lines for each line.

## Not built
- **Voltages read in place on the tape.** The replay would move 10 cache lines for 21, which we put at 2 to 3% of a gradient. Lists would need each line's neighbours on the tape again.
- **A flag for lines whose gates rest.** A prototype gained 1.04 to 1.10 where memory was made scarce. Instructions bind here, and the flag would have to be saved.
- **Resident element sums, with the contraction only at folds.** That would give back the 6% and take 16 to 32 bytes. It is the first thing to try if speed on few threads matters most.

## What stands in the way
The forward step has about 340 instructions for a line with AVX2, and a gradient takes two such steps and a reverse one. With two threads on each core that alone is 33 to 38 ns.
The ventricles' 7.9 billion cell-steps then need 9 s before any ghost, short slice or wait. Fewer bytes can't change that; only fewer cell-steps and less waiting can.
