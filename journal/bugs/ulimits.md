# Limits from `ulimit` were not seen

**Found** by a model, working as a tester, from public reports of batch systems.

**How it showed.** Under `ulimit -v` of 768 MiB, a gradient that fits was planned for the whole machine, and ran out of memory. With `ulimit -s` at 1 GiB and `-v` at 8 GiB, a node hung as it started.

**Cause.** Only cgroups were read. And each thread reserves as much stack as `ulimit -s` gives the first.

**Fix.** A node plans within `-v` and `-d`, less 128 MiB for the libraries and a stack for each thread. New threads take at most 8 MiB.

**Test.** The last two of `tests/cluster/test_limits.py`.

**Left.** Local nodes share the limit, though each process has its own. If a thread can't start for another reason, such as `ulimit -u`, asio's pool still waits for its others.
