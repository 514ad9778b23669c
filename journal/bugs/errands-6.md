# errands-6: job waits for an archived input

**Found** by a model working as a tester.

**How it showed.** On a lasting cluster, a job waits for a lost input that its own archive has.

**Cause.** A job's own archive was read only for a state beyond the job's. Its inputs were never read, nor was a fit's iteration that the records still named.

**Fix.** A job that has missed a piece for 10 s seeks its inputs and its iteration on the nodes, and takes from its archive what they lack (`ArchivedJob::seek_lost`).

**Test.** `Archives.ALastingClusterTakesLostInputsAndALostIterationFromIt`, and `archives/job_waits_for_an_archived_input`.

**Cost.** One search every 10 s while a job misses a piece.
