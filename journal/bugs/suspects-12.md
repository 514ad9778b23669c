# suspects-12: one job of a crashing plug-in took four nodes of five down

**Found** by a model that tested a review's suspicions.

**How it showed.** With no service manager, the job was given one survivor after another, and then nobody's job was served.

**Cause.** A crash counted against its job only when the node came back, and nothing brought it back.

**Fix.** A lasting node that has written its crash note runs its own program anew, under the same process id (`os/crash_note`). A thread that waits for this does it, since the new process would inherit a compute thread's priority and the handler's blocked signals. The third crash refuses the job, as before.

**Tests.** `tests/models/test_crashing_plugin.py`, which no longer restarts the nodes itself, and `nodes/one_job_takes_the_cluster_down`.

**Cost.** Such a crash leaves no core file; `adhex run --reference` gives one. A node that can't write its note still ends, or it might restart without end.
