# access-1: a fit within the limits was thrown away after 508 iterations

**Found** by a model, in a review of access and limits.

**How it showed.** A fit with 128 sources was refused, since its save's record passed 7 MiB, and all its iterations were freed.

**Cause.** Each row of the history had all sources' numbers, and a save holds the history twice: 14 KB a row.

**Fix.** Only a history's last row keeps its sources; nothing read the others. The history of an older save is trimmed at its next iteration. A result or preview that is still too large loses the middle of its recoveries and then of its history, and never an array. A save that is too large still refuses the job, but the fit now keeps its last iteration ([recovery-1](recovery-1.md)).

**Test.** `Sources.ASaveHasThoseOfItsLastIterationOnly`, `Endings.AResultThatIsTooLargeLosesMiddleRowsAndNoArray`, and the case `fit_within_its_limits_is_thrown_away`. Two older tests compared the sources of two rows to see that they move; they now compare with the job's first numbers.

**Cost.** None. No output showed the earlier rows' sources.
