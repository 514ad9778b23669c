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
and the margin for a stalling front keep its share at 0.56. On 8 threads of Zen 3 the gradient took 146 s, a quarter of it waiting. dd6227b, beside it, was stopped after 230 s, so 2.5 times is still the only ratio that we have.

## Everyday jobs
[The figures](earlier-runs.md#everyday-jobs) are worst for small gradients, in which nothing sleeps. On one core of Zen 4, the 53 x 41 x 29 job's kernels took 680 ms for dd6227b's 717, but first touches of memory took 218 ms
for under 10. Through Python, on a node that has its memory, the gap is gone. We suspect the tape, whose segments are now longer so that saves are smaller. Shorter ones on a single machine were not tried.

The forward job gains only 1.3 times, since it computes 0.65 of its cell-steps. The sheet's fit ended at a misfit of 1.9e-3 for dd6227b's 4.2e-3. Before fits moved their sites it reached 7.7e-7; we did not trace that.

A fit of 83 x 71 x 19 cells took 28 s for 12 iterations, and dd6227b 16 s. But it passed dd6227b's last misfit in its second iteration, and ended 150 times lower. That was one pair, before fits moved their sites.

## The least memory
It stays at 0.69 of dd6227b's. Three savings were weighed on paper. A save's room for the accumulators can't go, since a save may be ordered between two folds. Counting checkpoints at 0.35 of a dense one in place of 0.4
would reach two thirds, but only by hoping for more. A tape that is counted by the band needs a bound on the awake tiles before the run.
