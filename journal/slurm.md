# On Slurm, one srun and its pipes make a temporary cluster

## The problem

The manual had a script of 20 lines that made a lasting cluster within an allocation. A model, working as a tester, ran it on a real Slurm: at the time limit all 79 iterations of a fit were lost.
[The archive](archive.md) cured the loss, but a user still had to start nodes, wait for etcd, catch a signal and clean up.

## Choices

Only the chosen designs were built. The others were rejected on paper.

**Which cluster.** A lasting one outlives its leader, but the batch script does not outlive its own machine, so etcd would buy nothing. It would cost an election, three fixed ports that two jobs on a machine can't share, and a second program. So this is the temporary cluster of `adhex run`, with its nodes elsewhere.

**One srun, or one for each machine.** With one for each, a node's end shows as a process's end, as it does locally. But 1,000 machines would be 1,000 processes and 1,000 requests to Slurm's controller. There is one, and each task reports on its output.

**How the keys travel.** A variable is copied into every child and into some sites' logs. A file on the shared disk stays when the command is killed. The tasks' input has neither fault, is sent to all by srun, and closes when the command dies, so it is also the lifeline. Slurm does not encrypt it, and the manual says so.

**A task and a node on each machine,** and not one process. The task removes the scratch and reports the exit code when the node crashes. The node is the one that `adhex run` has always started.

**How the notice arrives.** `--signal=B:...` reaches only the shell, which must then run adhex in the background and pass it on. And a preemption with a grace time signalled only the step. So the tasks pass on any notice, and the command sends itself SIGTERM. Python then needed no code of its own for it.

**When to requeue.** Exit code 1 also means that srun failed, and requeueing on it would loop for ever. 143 is what Python gives already. `scancel` gives 143 too, so the script has `trap exit TERM`: bash waits for adhex, and then exits before the line that requeues.

**A lost machine** says nothing, and a temporary cluster waits for the pieces of any node that has not ended. Heartbeats through srun would make all nodes seem lost whenever srun stalls. So a node counts as ended once the leader has shown it down in 20 answers, a second apart. The job itself goes on at once, as on any cluster. With one of two machines left nothing could be saved, so the command starts a cluster of one there, and goes on from the archive.

## What was tried against it

All on Debian's Slurm 22.05, with each machine a network namespace of one host, as root, and without cgroups.

| trial | outcome |
|---|---|
| a fit of 150 iterations through three time limits and a preemption, on five sets of three machines | it went on from iterations 16, 25, 34 and 39, lost none, and ended on the undisturbed digest |
| a gradient of 12,000 steps on four machines, cancelled in its reverse pass | it went on from reverse step 7,304 on two, from Python. One of those was then cut off. The same digest |
| a preemption with a grace time | the same digest |
| Slurm marks one of three machines down; one of two | the same digest. With two, the job stood still for about 20 s |
| SIGKILL to the command | no folder was left, with no epilog |
| three tasks a machine, with 500 MB for each core | one node with 3 threads and 1,200 MiB |
| under `salloc`, from a machine outside the allocation | the same digest |

The first two were repeated shortly before 0.4.0, on four cores that 24 other nodes and 200 seeded kills shared. The gradient passed, and so did the kills, 103 of them within a write.
The fit went on from iterations 6, 7, 8 and 12, each time at the step where it had been told to end. It had reached 120 of 150 when the case's 600 s ran out, so its digest was not compared. Give that case cores of its own.

## Wrong guesses

- **That srun kills its tasks when a cancelled job sends it SIGTERM,** as its "forcing job termination" suggests. That would leave no time to archive. The tasks were still running 15 s later.
- **That a killed srun only closes the tasks' input.** They were killed at once. So the command closes that input first, and waits until each task says that its files are gone.
- **That a notice might lose the iterations which the archive skips as too quick.** Each time, the archive had one more than the command had printed.

## Left

- No real cluster was used, nor cgroups, nor more than four machines at once.
- After SIGKILL to srun or to the tasks, their scratch stays for the site's epilog.
- A notice that comes before srun has started is not heard.
- Nodes talk over the network that their names in Slurm lead to, which may not be a site's fastest.
