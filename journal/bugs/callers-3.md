# callers-3: a continued fit's `job.json` gave another result, with every hash matching

**Found by** a model that tested the clients and connectors.

**How it showed.** The files in `inputs.hashes` were archived, and `job.json` was run there. It exited with 0, at a loss of 0.151 for 0.0018.

**Cause.** The earlier `result.json` holds the fitted sites and the earlier grid. It was read past the shelf of arrays, so it was never hashed, and a folder without it counts as bare arrays.
A first guess, which sets a continued fit's bounds in m/s, could be missing in the same silent way.

**Fix.** `inputs.hashes` lists that file, and any listed file that the job would read must be there. The hash covers what the job takes from the file, not its bytes:
running the first fit again gives other dates and times, and the continued one should still run. A `job.json` of 0.2.0 does not list the file, and stays unchecked.

**Test.** `test_a_continued_fits_job_needs_all_that_it_took_from_the_first`; the case `continued_jobs/continued_job_misses_an_input`.
