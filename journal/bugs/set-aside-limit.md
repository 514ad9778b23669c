# A large map kept most of its wrong annotations

**Found** by a model working as a tester, as a lead of its runs at full size.

**How it showed.** With 4% of late annotations among 1.9 million points, a fit took 8 times as long, its offset was 0.07 ms off, and its predicted map 0.6 ms late. It said "Converged".

**Cause.** The points that are set aside are a list in each save, with room for 32,768. The checks left out all suspects, but the loss only those on the list.

**Fix.** A list that is full gets the mark `all_suspects`. A block that is given such a list screens its own tiles again, and leaves out what it finds too. That depends only on the times, so nothing more is saved. The client takes an unlisted point for set aside if its residual is over five times the RMS.

**Test.** `test_more_wrong_annotations_than_are_listed_are_all_set_aside`.

**Cost.** Only past the limit: each evaluation screens its map six times in place of twice, and each pass four times more. A trial is then compared with the last iteration on its own suspects, and not on that one's.

## The run's end
Another lead of those runs: the fit moved its 24 starts by up to 0.7 ms, which put 0.26% of the points beyond the run's end, and the verdict failed. Points that are due within 1 ms of the end, in the RMS, no longer fail it. `test_only_points_that_are_due_well_after_the_run_fail_the_verdict` shows that.

## The predicted map
A third lead: on a full map, `predicted_0` was 0.11 ms from the truth, and the fitted beat 0.02. Kriging uses 262,144 points, and so adds their noise to a fit that has seen all. If a fit of more points leaves only noise, the map is now the fitted beat. Its scores are still those of the kriged one.
