# The time that `check` estimates

## The problem
`check` said 0.3 s on 32 cores for a gradient on the real ventricles that took 32 s on 3. The cost of an awake cell-step was about right. The
share of awake cells was not: the guess kept a tile awake for 48 ms, but the run computed 55% of 280 ms.

## What was wrong
| cause | cure |
|---|---|
| a tile never freezes if its plateau ends within the run | the guess asks the rule's own lone cell for the plateau |
| Aliev-Panfilov's fronts are wider, and wake tiles earlier | the margins scale with D / c^2, which the doubts' cable measures |
| tiles of 0.5 mm cells take longer to cross | that time is added |
| a short run of a large grid is mostly loading | a cost for each cell |
| a memory limit was judged for one thread, but each thread holds a save | 3.4 times was estimated for 18; it is judged with a thread for each block |

A node's processor seconds over the estimate, on one thread of a machine with a load of over 100, one run each:

| job | before | after |
|---|---|---|
| a sheet of 128 x 128, 100 ms | 1.3 | 1.1 |
| 64 x 64 x 32, 30 ms | 1.7 | 1.7 |
| 192 x 128 x 64, 20 ms | 6.8 | 2.1 |
| 192 x 32 x 32, forward, 100, 200 and 400 ms | 1.4, 3.0, 6.9 | 1.2, 1.2, 0.9 |
| a hollow sphere at 0.5 mm, 120 ms; forward, 300 ms | 3.2; 6.8 | 1.8; 1.3 |
| Aliev-Panfilov, 60 ms | 4.4 | 0.9 |
| ten Tusscher, forward; a gradient | 1.2; 1.6 | 1.3; 1.7 |

The changes were made for these jobs, so this is no independent test.

## The ventricles
They still seemed three times too low. So I ran them at the same time as a solid slab, on one thread each, at a load of about 75.
Processor seconds over the estimate:

| job | forward | gradient |
|---|---|---|
| a slab of 192 x 96 x 64 | 1.5 | 1.7 |
| the ventricles at 0.5 mm | 2.3 | 2.0, run a minute later |
| the same, 0.2 ms from their recordings | | 3.4 |

Most of the factor is the load, which the slab has too, so the cost of a cell stays. The rest comes from rays that go straight through a cavity,
and from a thin wall's rows. The last job ran again densely, which `check` can't foresee.

## Several nodes
What nodes lose to each other was first taken as a quarter for each doubling. Larchmont stand-ins on four-core machines, with a block for each
thread, showed more. Those machines were about half as fast as a typical core, so the estimates here are doubled.

| machines | cells | took | a quarter for each doubling | a half, up to 3 times in all |
|---|---|---|---|---|
| 16 | 512 x 512 x 256 | 130 s | 79 s | 119 s |
| 28 | 896 x 512 x 256 | 127 s | 100 s | 136 s |

The rule was fitted to these two runs. Fewer machines, and more, were not measured.
