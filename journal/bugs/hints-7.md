# hints-7, leads-11: threads that shared a function could make it take a changed file for good

**Found by** a model that followed up other testers' leads.

**How it showed.** A file was replaced while one thread hashed it. All later calls gave the new file's loss, with no error.

**Cause.** A second thread emptied the memo, and the first then put the old file's hash into it.

**Fix.** A memo is never emptied. Each evaluation takes the latest, which is a new one if a file has changed, so a stale value can only go into a dead memo.

**Test.** `ChangedFile.LeavesNothingOfItselfToLaterEvaluations`; the cases `python/threads_keep_a_stale_hash` and `python/changed_file_passes_between_threads`.
