# What a job takes from an earlier fit

## The problem
A model that used 0.3.0 as a researcher would found three wrong answers, none with a note:

| what was done | what came out |
|---|---|
| a forward job with `continue_from`, from a new site | the first guess was simulated, up to 13 ms off |
| a fitted beat was repeated as a forward job | another `dt`, and a map up to 1 ms off, at a noise of 0.2 ms |
| beats at A, A+B and A+B+C were continued without the first | each took the sites of the one before it: a misfit of 0.117 after 0.003 |

The code guessed what its user meant. It compared first guesses by their values to decide whether a field was wanted, in five rounds of patches. It paired sites with stimuli in five passes over their
centres, and pinned a site at its fitted place only if that was within two radii.

## The rules
- **Fields.** Every field that the result holds is taken, unless `keep_own` names it. The comparing of guesses is gone.
- **Chains.** A fit writes the fields that it took and held fixed. The client paints them from the job's inputs, so no node and no digest changes.
- **Beats.** A beat is known by its recording's hash, or else by its stimuli as written. Its number is used only among beats that nothing else tells apart.
- **The step.** A job of another kind reads its keys once more as a fit, and takes that fit's step if its own tissue is stable at it. This reads the fields twice.

The prediction is now within 0.6 ms of the truth, the repeated map equals the fit's to 1e-9, and the dropped beat's fit begins at 0.0028.

## Options that lost
None of these was built.

| option | why not |
|---|---|
| follow a chain of fits back through their folders | a `Result` in memory has no folder, and a moved one would lose a field |
| a fit of `"scale"` takes the earlier fields as its guess | its bounds and its step would then move with each fit of a chain, and a forward job could not work that step out |
| know a beat by its stimuli alone | beats whose sites are found have none, and beats often share one guess |
| always take the earlier result's `dt` | a function that is optimised within wider bounds could become unstable. It serves only where the job has no bounds |
| let Python's functions keep `continue_from` | they run each beat alone and without its recording, so nothing would tell the beats apart |

So a fit of `"scale"` keeps the job's `sigma_l` as its guess, and takes as `sigma_t`'s the one that gives each cell the earlier ratio. 0.3.0 refused that job.

## What is left
- An array in memory is hashed as it lies there. A flipped or transposed view of one that cannot be written to counts as the same recording.
- A job that gives the fitted fields as its own tissue, with bounds on `"scale"`, has another guess, and may get another step: 0.049 for 0.048 ms, and a map 0.02 ms off.
