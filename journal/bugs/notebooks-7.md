# notebooks-7: function reads dead cells near the runs end

**Found** by a model working as a tester.

**How it showed.** Beside dead cells and within 10 ms of the run's end, a fit's function is a little off its misfit. The fix that keeps that function from jumping caused this.

**Cause.** A point's mean jumps when a corner comes within the run. [pulls-1](pulls-1.md)'s fix took that jump out on the far side of the end, where a late corner can't be told from a dead one. So dead ones counted too.

**Fix.** The jump is taken out on the near side, where the corner has a time. A corner with no time never counts, as in a fit. The others join the mean in the order of their times, and each one's jump is spread over the run's last 1 ms. A corner that is far behind the others now makes no jump either.

**Test.** `test_a_fits_function_reads_no_dead_cell_in_a_run_that_just_suffices`, and `python/function_reads_dead_cells_near_the_runs_end`. In pulls-1's case the value changes by 0.99 to 1.01 times what its gradient says.

**Cost.** The function differs from the fit's misfit while a point reads a cell that activates in that last 1 ms, in healthy tissue too. Some such stretch is unavoidable, since the misfit jumps there and the function must not. The manual defines it so.

**Not built.** Counting dead corners in the fit too would bring [caveats-2](caveats-2.md) back. Fading each corner's share, and dividing by their sum, has unbounded slopes where the earliest corner's share is small.
