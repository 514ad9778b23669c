# Four gaps against dd6227b that stayed open

"Zen 3" is an idle 32-core guest with AVX2, and "Zen 4" a loaded one with AVX-512.

## Smaller blocks for a masked grid
The real ventricles' threads waited 58% of the time, since one front keeps few of 51 blocks busy. One run each on Zen 3, 4 nodes of 8 threads, in thread-seconds:

| blocks | with tissue | seconds | stepping | packing | waiting |
|---|---|---|---|---|---|
| **5 x 4 x 3, the default** | 51 | 43.7 | 454 | 83 | 853 |
| 7 x 6 x 3 | 91 | 43.1 | 532 | 130 | 704 |
| 7 x 6 x 6 | 159 | 38.4 | 579 | 164 | 468 |
| 11 x 10 x 6 | 351 | 42.1 | 612 | 277 | 430 |

Blocks of 64^3 turn the waiting into 38% more work. Their 38.4 s is hardly outside the default's 39.7 to 44.1 in earlier runs, and with fewer threads that work would be the whole
difference. The default stays.

## The Niederer slab
A profile of its gradient on Zen 4 has 53% in ten Tusscher's two kernels, 23% in its table and 9% in diffusion. A block that fits the cache steps no faster, so arithmetic sets the pace.
Fetching the states two lines ahead took 3 and 5% from the two kernels, with both builds on one core. Four steps a round gained nothing in `bench_kernel`. We left the band's rule alone: 4 ms to cross a tile
and the margin for a stalling front keep its share at 0.56. On 8 threads of Zen 3 the gradient took 146 s, a quarter of it waiting. dd6227b, beside it, was stopped after 230 s.

At f251fcb, `bench/versus_build.py WORK niederer --threads 32` on idle Zen 3 took 225.5 s with dd6227b and 79.0 s with adhex, in one pair: 2.86 times as fast, against an aim of 3. The threads waited for 68% and 57% of the time.
An earlier pair took 286 s in all, to this one's 307, but its split was lost. Both ended in the script's check of 1e-12: the gradients differ by 1.5e-12 and 1.8e-12 in norm, or 5e-13 of the largest value, and the maps by 1e-15.
On 81 x 31 x 16 cells and 6,000 steps they differ by 2e-13 of the largest, also with `dense = true`, while sleeping changes them by 4e-16. So we suspect the rounding of the [rewritten cell model](ten-tusscher-speed.md). We did not find which build is nearer the truth.

## Everyday jobs
[The figures](earlier-runs.md#everyday-jobs) are worst for small gradients, in which nothing sleeps. On one core of Zen 4, the 53 x 41 x 29 job's kernels took 680 ms for dd6227b's 717, but first touches of memory took 218 ms
for under 10. Through Python, on a node that has its memory, the gap is gone. We suspect the tape, whose segments are now longer so that saves are smaller. Shorter ones on a single machine were not tried.

The forward job gains only 1.3 times, since it computes 0.65 of its cell-steps. The sheet's fit ended at a misfit of 1.9e-3 for dd6227b's 4.2e-3. Before fits moved their sites it reached 7.7e-7; we did not trace that.

A fit of 83 x 71 x 19 cells took 28 s for 12 iterations, and dd6227b 16 s. But it passed dd6227b's last misfit in its second iteration, and ended 150 times lower. That was one pair, before fits moved their sites.

On idle Zen 3 at f251fcb, `bench/everyday_jobs.py` with each build's default threads gave these medians of three pairs, dd6227b first. Maps and gradients agreed to 5e-15. The 3D fit was not run.

| job | command, s | times as fast (range) | Python, s | times as fast (range) |
|---|---|---|---|---|
| `tiny` | 0.20, 0.19 | 1.0 (0.9 to 1.0) | 0.09, 0.11 | 0.9 (0.9 to 1.0) |
| `small` | 1.46, 0.90 | 1.6 (1.5 to 1.6) | 1.45, 0.75 | 1.9 (1.8 to 2.0) |
| `sheet` | 4.55, 1.50 | 3.0 (2.9 to 3.6) | 5.11, 1.25 | 4.1 (3.8 to 4.1) |
| `forward` | 4.69, 2.97 | 1.6 (1.6 to 1.7) | 4.20, 2.57 | 1.6 (1.3 to 1.7) |
| `sheet-fit`, to misfits of 4.2e-3 and 1.3e-4 | 10.37, 3.83 | 2.7 (2.4 to 2.8) | 10.58, 3.85 | 2.7 (2.5 to 2.8) |

## The least memory
It stays at 0.69 of dd6227b's. Three savings were weighed on paper. A save's room for the accumulators can't go, since a save may be ordered between two folds. Counting checkpoints at 0.35 of a dense one in place of 0.4
would reach two thirds, but only by hoping for more. A tape that is counted by the band needs a bound on the awake tiles before the run.
