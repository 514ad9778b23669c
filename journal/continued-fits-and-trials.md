# Continued fits and trials that do not end

**The problem.** Models working as testers showed five ways in which 0.6.0 lost a doubt: [phases-1](bugs/phases-1.md), [phases-2](bugs/phases-2.md), [phases-3](bugs/phases-3.md), [truth-5](bugs/truth-5.md) and [truth-10](bugs/truth-10.md). Each trial had its own rule for a stop and for a blow-up, and each began wherever the job began. In a continued fit that was the very tissue that it was to test.

## Options for a continued fit

| option | why not, or why |
|---|---|
| Copy the earlier notes, and cap the trust by the earlier one | Not built. Each concern needs a rule for when it is settled, the marks need resampling, and results of 0.6.0 have only a text. It would not cure phases-1, whose first look had raised no doubt |
| Make every later search that of a direct fit | Chosen. Nothing is copied, so nothing needs clearing: a job that states its filter has no such trial |

Only the first search goes on from the earlier fit (`fit::Continuation`). `Fit::substitute` and `Fit::started_settings` give every later phase the job's own first guess, sites and stages of smoothing. So a new trial can't forget the rule.

A rival from the first guess needs as many iterations as the fit has had, or it would be ruled out for being short. So a result hands over that number. The test continues ten kinds of fit for no iterations, twice, and compares the doubts and the trust.

## What the first design missed

- The number of probes followed the fit's own gradients, so such a fit had one. A result now hands over that number too.
- The trial of a window was skipped for a history of one row. The test found that.
- A fit that converged just at a limit of under 12 counted as a first look.

## One end for all trials

A stop halved the trust in one trial, failed the verdict in two, and passed silently in a fourth. Halving was the milder choice for all, but a finished trial may take all trust from any cell, so a stop would still have removed a doubt. An open trial therefore leaves none.

## Left

- The samples of a continued fit to an ECG have the same rivals, but begin with the fitted radii, so their sites end about 1.5 mm from the first fit's samples'.
- A fit to signals with a limit of under 12 iterations makes no trial, as the manual says, and keeps its trust. Leaving its trial open was built, and taken back: the clock is nearly always in doubt, so every such fit lost all trust, also of its durations.
- A continued fit that reaches its limit while still gaining adds that doubt, also with no iterations.
- If the job's own first guess can't be read, as an array of another grid, the trials begin at the earlier field, and a note says so.
- A first guess in m/s is converted for the typical ratio, and not for each cell's.
