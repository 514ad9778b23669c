# nurses-2: a plug-in that called exit() took four nodes of five down

**Found** by a model that tested the fixes for sick machines.

**How it showed.** As [suspects-12](suspects-12.md), but the step gave up with `exit(1)`.

**Cause.** Only signals left a crash note, so the node neither restarted nor blamed the job.

**Fix.** `exit` first destroys its own thread's objects. One of those now aborts if the thread is in a job's code (`os/crash_note`). A handler of `atexit` would run only after some static objects had gone, which other threads still use.

**Tests.** `test_it_is_refused_after_three_crashes`, and `nurses/plug_in_that_exits_takes_the_cluster`.

**Cost.** None.

**Left.** `_exit` and `quick_exit` still end the node with no note.
