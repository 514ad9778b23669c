# plugs-6: a requeued Python script failed at its own result

**Found** by a model that worked as a tester.

**How it showed.** The script saved two fits in turn. After a requeue, saving the first raised "already exists".

**Cause.** Only the command knew to leave a folder that has its very result.

**Fix.** For a job with an archive, `Result.save` leaves a folder with the same digest, job and arrays. `Future.write` leaves one with the same digest and job, and all its files in the format asked for. Anything else is refused as before.

**Test.** `test_a_repeated_python_program_leaves_the_result_that_it_has_saved`, and `slurm/requeued_python_fails_at_its_own_result`.

**Cost.** Such a `save` reads the folder's arrays once.

**Caused.** With an archive, `Future.write` first fetched a fit's arrays into memory. Now it does so only if the folder has a result to compare: `test_writing_to_a_new_folder_fetches_nothing_into_memory`.

**The case was wrong too.** It later failed now and then, with the exit code 1 and nothing in the log, and so did its control. So did 1 of 14 scripts that only requeued themselves and ran no adhex: Slurm logged "Job credential revoked". The kit lifted Slurm's wait of two minutes within the second of the requeue. It now waits for the next second.
