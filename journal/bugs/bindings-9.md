# bindings-9: two runs in m/s differed from one long run

**Found** by a model working as a tester.

**How it showed.** With `ten-tusscher`, two runs of 8 ms ended 3.3 mV from one of 16 ms.

**Cause.** These cells drift, and a velocity was converted for the middle speed of the run's own span of time.

**Fix.** The conversion takes the middle speed of the model's first 500 ms whenever all of the job's own speeds are within 1.1% of it. So it no longer depends on the run's length, stimuli or initial state.

**Test.** `test_two_runs_in_velocities_are_one_long_run`.

**Cost.** Short `ten-tusscher` runs get conductivities up to 2% lower, and their fronts are nearer the edge of the promised 1%. The cables that judge steadiness run twice.

**Left.** Cells that drift further, as with another `k_o`, are still converted for the run's own span.
