# Flips in the guarded arrays prove little, so we flipped bits anywhere

## The question
Of 1,000 flips that would move a result by over 1e-12, at least 97% were to be caught, with the job ending on its undisturbed digest.

## The method
`tests/sim/flips_test.cpp` runs banded gradients and forward jobs of 2 to 8 blocks on three simulated machines, with the real leader. At a seeded moment between two rounds or two ops, the process forks twice and flips one bit of a word that is not 0.
One child runs on with the checks off, which tells whether the flip matters. The other runs on with them.

## Results

| flips in | jobs | flips | matter | repaired | wrong | refused or stuck | crashed |
|---|---|---|---|---|---|---|---|
| the arrays of values, each name equally often (seeds 100 to 349) | 250 | 6,250 | 1,134 | **1,134** | 0 | 0 | 0 |
| those and the arrays of indices (100 to 229) | 130 | 3,250 | 618 | 532 | 0 | 0 | 86 |
| any word of the process's heap | 90 | 9,000 | 802 | 422 | **40** | 2 | 338 |
| the same, with the tables of cells guarded, on other seeds | 90 | 9,000 | 867 | 466 | **6** | 0 | 395 |

The first three rows are from before that last guard. A crash gives no result; on a real cluster it is the loss of a node, which the campaign does not follow. It includes a child that looped for 30 s.

The first row could hardly fail: it draws from the list that the checks read. So the third was added, which knows nothing of the checks. There only 91% of the results were right.
The words round the misses that were looked at were mostly `Cells`' spans, which say where each row of tissue begins and ends. They were left out as a small table, but they are as large as a field where rows are short, and they rest for the whole job.
With a parity on them, 98.7% were right. The six misses were not traced. One moved the result by only 1.5e-16, and changed its digest.

The heap also holds the simulator and its client, and these jobs are tiny, so pointers and tables weigh far more in it than in a real node. That is why so many crash.

## What else it showed
- In 16 of the first row's 1,134, the failed check named a machine other than the flipped one. A neighbour's check can fail first, on ghosts that came from the flipped block. Such a machine is then barred though it is sound.
- The first run with indices showed five wrong results in one job. A child had written through a flipped index into the undisturbed result, which it shared with its parent. That is private now.

Wrong arithmetic was not tried: the moments lie between rounds. Nor were fits, which [have their own flips](resting-vectors.md), or stencil models.

## Again for 0.4.0
Seeds 1000 to 1249 gave 6,250 flips in the arrays of values. Of these 1,147 mattered, and all were repaired. One named another machine.
Seeds 21000 to 21999 of `tests/combinations` ran once each on the engine, with no comparison, and none failed a check.

## Again for 0.6.0
See [remnants-2](bugs/remnants-2.md), which draws by allocation site.
