# notebooks-7: function reads dead cells near the runs end

**Found** by a model working as a tester. It is open.

**How it showed.** Beside dead cells and within 10 ms of the run's end, a fit's function is a little off its misfit. The fix that keeps that function from jumping caused this.

**Test.** `notebooks/function_reads_dead_cells_near_the_runs_end`, which is expected to fail.
