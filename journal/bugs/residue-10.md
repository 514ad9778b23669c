# residue-10: damaged iterations in a cluster's archive stayed shown as archived

**Found** by a model that tested the known issues.

**How it showed.** A bit was flipped in each pack of a waiting fit's iterations. A new leader showed them as archived, and the restored fit began anew.

**Cause.** An iteration counted by its name in a listing. Only inputs and results were read back.

**Fix.** An iteration that this leader did not write counts only once it has been read back. The weekly pass reads it too. If it is damaged, the fit is behind and writes it again.

**Test.** `ClusterArchives.NoIterationIsShownWhosePacksAreDamaged`, and `archives/damaged_iteration_in_the_archive_is_not_mended`.

**Cost.** A new leader reads one iteration of each unfinished fit.

**Left.** Iterations are not read back right after they are written. The last two share no file.
