# One beat can't rule an anisotropy out, so the result says what it rests on

**The problem.** [The check](rival-explanations.md) had one limit on how much a rival tensor flattens the field. It passed 1 in 10 wrong fits, and condemned 3 in 100 sound ones. A model then fitted 600 harder sheets, with 4 in 10 paced in a corner and most with 30 to 300 electrodes. The check passed 112 of the 240 wrong ones, and condemned 5 of the 360 sound ones.

## No better statistic was found
The table gives the share of the wrong fits that lie above 98% and 90% of the sound ones, in NumPy.

| statistic | 98% | 90% |
|---|---|---|
| the variation saved, as before | 0.62 | 0.80 |
| the size of the best tensor | 0.63 | 0.79 |
| the slope of the variation, over the pattern's own | 0.58 | 0.74 |
| second differences, which ignore a gradient | 0.56 | 0.75 |
| the likelihood of a Gaussian process with fitted scales | 0.27 | 0.52 |
| the residuals' regression on the rival's delays | 0.15 | 0.36 |
| a logistic regression on 14 such numbers, on the same fits | 0.56 | 0.86 |

**A second search is no better.** It needs no other kernel: structure in the first guess costs nothing, so the guess times the rival's pattern is that rival. Four fixed tensors on 60 sheets had looked decisive, with 1 of 22 sound fits preferring one by 6 variances. That was a wrong guess from a small sample. With the best tensor, on about 150 sheets near the limit, sound fits preferred it by up to 87 variances, among the wrong ones. Smooth tissue really does follow a beat's fronts that often, and the recordings are the same. It was not built.

**Taking the trust only where the two fields differ** left 0.11 of the cells false and trusted, of 0.18, in the wrong fits near the limit. The rival's tensor differs in every cell, so the trust of all is in doubt.

## What was built
So there are four standings, and no fit passes in silence where a rival is not ruled out. On the 600 sheets, in NumPy:

| standing | wrong, of 240 | sound, of 360 |
|---|---|---|
| better: no trust. Chance saves more of an uneven field, so the limit grows with that | 99 | 2 |
| plausible: half the trust | 75 | 18 |
| unseen: a ratio of 1.5 is hardly rougher, and the verdict says so | 65 | 252 |
| ruled out | about 1 | 88 |

**Beats that cross** had been left to the residuals' pattern, but 16 of 80 wrong fits to two or three beats said "Converged". The data can tell there, so the residuals are regressed on the delays that each tensor would give along straight rays. No sound fit saved over 4 variances, and 14 of those 16 saved over 5.7. With few points the field takes up nearly all of it, so crossing rules a rival out only if that would add 500 variances in the same field.

## On new seeds
These are from `bench/fit_rivals.py anisotropy --seeds 2000 2199`, with 100 fits of each kind. The sound ones' loss of trust and their work include [the trial of a window](window-trial.md).

| | wrong, before | now | sound, before | now |
|---|---|---|---|---|
| no trust; half; says what it rests on | 57; 0; 0 | 46; 26; 28 | 0; 0; 0 | 0; 5; 61 |
| "Converged", with no word of doubt | 31 | 0 | 92 | 26 |
| cells that are false and trusted | 0.15 | 0.10 | 0.03 | 0.03 |
| cells that are true and trusted | 0.08 | 0.04 | 0.55 | 0.51 |
| million cell-steps | 125 | 138 | 81 | 100 |

Of 30 wrong fits to beats that cross, 11 had no trust, 13 had half, and 6 said what they rest on. Of 30 sound ones, 2 had half.

## Is an unseen anisotropy a wrong answer?
In those 28 fits, 0.49 of the cells are trusted, and 0.33 are trusted and over 20% from the true tensor's geometric mean. But the verdict claims only the speed along the fronts. Against the true conductivity in each cell's bearing, 0.07 are trusted and that far off, beside 0.03 in sound fits.
The rest follows from the fibres and ratio, which the job states and the recordings can't test. 61 of 100 sound fits have the same standing, and halving it would take all their trusted cells. So it stays.

**Left.** A fit that is "unseen" keeps its trust, which holds only along the fronts. [A later rule](bugs/truth-15.md) halves it in a job without fibres that shows a slight sign of them, and [intervals](bugs/truth-17.md) draw such rivals more widely.
