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

## What a second look found
A model that wrote none of this tried about 60 small jobs on it. Masks, regions, periodic axes, traces, formats, tables, JAX and results of 0.3.0 held. These did not:

| what was done | what came out | the rule now |
|---|---|---|
| fibres were fitted beside a given velocity, and the beat repeated | 0.65 ms off, with no note. The fit tuned for a fibre that it did not know, and the forward job for the fitted ones. A cell's parameter did the same by 0.001 ms | a field that was fitted counts in the tuning as it did in its fit |
| a new lead with `sites = "find"` | the found sites were dropped, with no note | it takes them if one beat found any, and is refused if several did |
| a gradient job continued a preview | an offset of 0, and a loss of 12.5 for 0.010 | the clock is fitted again |
| of two beats with one stimulus, one was replaced by a new recording in another place | it took the dropped beat's site | such twins are kept in order, or refused |
| a second stimulus at a fitted site, or a recording used twice | it stayed at the first guess | it takes the site |
| a flipped view of a read-only recording | it counted as that recording, and a strided view did not count as its saved copy | an array's hash is that of its values |
| a chain of two fits of velocities, and then another spacing | refused: the second lacked `velocity_t` | a fit hands on velocities too |
| a fit's own beats were repeated | refused for the fitted clock, and for a fitted `sigma_t` above `sigma_l` | what a fit found raises no doubt of its user's numbers |

Writing the tuned conductivities into the result would also have mended the first. But they would then override a velocity that the user has changed since.

Hashing every array in C order would make one in Fortran order equal to its copy. It would also walk a large mapped image across all its pages for each row, so that was not built.

## What is left
- A recording in Fortran order is not known as its copy in C order, or in another type. A note says that its clock was not taken.
- `ten-tusscher` cells are tuned over the time that the job's beats take. So a velocity that was not fitted may stand for a slightly different conductivity beside other beats. This was not measured.
- A job that gives the fitted fields as its own tissue, with bounds on `"scale"`, has another guess, and may get another step: 0.049 for 0.048 ms, and a map 0.02 ms off.
