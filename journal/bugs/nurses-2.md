# nurses-2: a plug-in that called exit() took four nodes of five down

**Found** by a model that tested the fixes for sick machines.

**How it showed.** As [suspects-12](suspects-12.md), but the step gave up with `exit(1)`.

**Cause.** Only signals left a crash note, so the node neither restarted nor blamed the job.

**Fix.** `exit` first destroys its own thread's objects. One of those now aborts if the thread is in a job's code (`os/crash_note`). A handler of `atexit` would run only after some static objects had gone, which other threads still use.

**Tests.** `test_it_is_refused_after_three_crashes`, and `models/plug_in_that_exits_takes_the_cluster`.

**Cost.** None.

**`_exit`, `_Exit` and `quick_exit`** (remnants-5) destroy nothing, and still ended the node with no note. The program now defines the first two itself, so a plug-in's calls come there, and the third has a handler. The same test covers them.
A parent process that notes any exit would also see a raw system call. But it can't tell which job's thread made it, and every node would have a second process for signals and Slurm to deal with. A raw `exit_group`, or a `SIGKILL` that a plug-in sends to its own node, still leaves no note.
