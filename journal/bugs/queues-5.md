# queues-5: a signal as `adhex run` started left its temporary folder

**Found** by a model, in a review of the client: after 7 of 100 signals.

**Cause.** The command caught signals only once its cluster had started, and before that no node was there to remove the folder.

**Fix.** It catches them before it makes the folder.

**Test.** `test_a_run_that_is_interrupted_as_it_starts_leaves_no_file`.

**Left.** SIGKILL in those milliseconds, or a second Ctrl-C while the folder is being removed, still leaves it.
