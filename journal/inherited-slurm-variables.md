# Slurm's variables may be another job's

**Problem.** `sbatch` passes on its whole environment, and Slurm overwrites only the variables that the new job has. A model that read public reports showed three faults on a real Slurm 22.05.

| inherited | what happened | the rule now |
|---|---|---|
| `SLURM_ARRAY_JOB_ID`, `SLURM_ARRAY_TASK_ID` | The parent's task was requeued, and the job itself left the queue | They count only if the array's id is `SLURM_JOB_ID`. Only that task's plain id is ambiguous, and an inherited id is never the job's own |
| `SLURM_MEM_PER_NODE`, `SLURM_MEM_PER_CPU` | Nodes kept to the parent's memory, or `srun` refused the two together | The command asks `scontrol show job`, and gives `srun` that value alone. Without an answer it passes on what it has |
| `SLURM_STEP_NUM_TASKS` | A shell from `srun --pty` was refused as several copies | It does not count below a step's terminal, or in a batch script |

**Rejected.** Asking the controller which array a job is in: the manual's script would have to parse the answer, and equal ids say the same. Refusing only a program that is itself a task: `srun bash script.sh` really starts copies, and would no longer be told so.

**Test.** `tests/archive/test_slurm.py`, with stand-ins.
