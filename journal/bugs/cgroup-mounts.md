# cgroup-mounts: a limit in a group within a container was missed

**Found** by a model, working as a tester, with stand-ins for the kernel's files.

**How it showed.** On cgroup v1, a job that needs over 128 MiB started under a limit of 128 MiB.

**Cause.** Each hierarchy was taken to be mounted from its root, under `/sys/fs/cgroup/CONTROLLERS`. A container's is mounted from the container's own group.

**Fix.** `os/cgroups.cpp` reads each mount's folder and root from `/proc/self/mountinfo`.

**Test.** `tests/unit/os/cgroups_test.cpp`. No real container was tried.
