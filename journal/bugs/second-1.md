# second-1: an orderly reboot deleted a fit's progress

**Found** by a model that worked as a tester.

**How it showed.** After SIGTERM, `run` wrote the last iteration and deleted `OUT.adhex-progress`. The same command then refused, since `OUT` existed.

**Cause.** SIGINT, SIGTERM and SIGHUP all counted as the user's stop.

**Fix.** Only SIGINT does. After the other two, the job's folder stays in the progress, and is made if the run was too short to have one. A result of that job in `OUT` is then a stopgap. The same command goes on, writes beside it, and exchanges the folders. If that run is interrupted too, the result with more iterations stays. Files that the user has added move to `OUT-interrupted`. Nor is the progress deleted to make room for a stopgap.

**Test.** `test_the_same_command_replaces_what_a_reboot_had_it_write`, `test_a_reboot_that_finds_nothing_kept_loses_no_written_iteration`, and the case `reboot_deletes_a_fits_progress`.

**Cost.** The disk holds both results for a moment. A script that ends fits with `timeout` leaves their progress behind.

Writing only `OUT-preview` was weighed. It would have broken the scripts that read `OUT` after `timeout`. A file that marks the stopgap was not needed: the progress goes with every final result, so its presence says as much.
