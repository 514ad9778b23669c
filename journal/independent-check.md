# An independent check of the promises

The simulator and the crash tests were written with the engine in view, so they can share its blind spots. `tests/audit/` was written
from the requirements, `docs/` and the program's output, without reading `src/`. [audit.md](../docs/audit.md) lists its 14 checks.

The load only records, and the checker judges afterwards. So a corrected check can be held against old records, which happened twice.

## Runs on real machines

One-core virtual machines, with the load on another. Each user kept up to six jobs open.

| | first | second | third |
|---|---|---|---|
| commit | 05bd656 | a6b9d69 | 6a5a164 |
| machines, users | 8, 4 | 32, 6 | 32, 6 |
| seconds of load; with faults | 400; 240 | 340; 310 | 330; 310 |
| jobs: done, cancelled, refused | 149, 12, 10 | 79, 4, 4 | 158, 11, 9 |
| recorded calls | 10,343 | 3,571 | 9,432 |
| downloads, all with the undisturbed bits | 298 | 158 | 316 |
| recoveries in finished jobs | 70 | 41 | 145 |
| largest distance from the reference | 2.3e-15 | 2.3e-15 | 2.3e-15 |
| violations | 1 and 2 below | 3 | none |

The refused jobs were meant to be: they overflow, or can't fit.

| fault | first | second and third, each |
|---|---|---|
| a node killed | 4 | 3 |
| a machine's power cut; back with its own, an old, an empty disk | 2, 1, 3 | 1, 2, 3 |
| all machines' power cut, once with a keeper's disk rolled back | | 2 |
| a node paused for 3 to 14 s | | 4 |
| a cut for 8 to 12 s: two-way, one-way | 3, 7 | 1, 2 |
| lost packets: 3% everywhere, 30% at one node | | 2 |

A replaced machine was the same machine with its data folder removed. Five local nodes also ran 25 s of load with one seed and 90 s
with two more, and showed only the first violation.

A fourth run, at c8c5fcb, had 32 machines, 6 users, 350 s of load, and 17 faults of the same kinds. In it a keeper's machine was also
really replaced by a fresh one. Of 243 jobs 220 were done, 16 cancelled and 7 refused. All 440 downloads had the undisturbed bits,
after 130 recoveries, and there was no violation.

## Violations

1. **A job that could never fit was confirmed.** With `memory_per_node = 1000`, `submit` exited 0 and the job was refused later, where
   the manual promised exit code 2. Fixed in a02cb6a.
2. **A 12 s cut threw away saved steps.** With three of eight machines cut off, a job saved at step 2,376 of 3,000 went back to step 0,
   5 s before the cut healed. That redid 1.05e9 cell-steps. Two fits repeated an evaluation, twice each. The bits were right, and local
   runs with one faulty node at a time had not shown it. Since ade5276 a job waits for a saved step's holders.
3. **An empty `identity` file stopped the whole cluster.** The script that rolled a disk back did not sync, so the next power cut left
   that file empty. The keeper refused to start, and all 32 machines waited for it for almost six minutes, until its disk was emptied by
   hand. The manual allows for a damaged disk. Fixed in 6a5a164; a local cluster now restarts with that file emptied. The third run's
   script syncs, so it does not test the fix.

During that outage five disks were emptied or rolled back, more than the manual allows, and one job went back behind its saved step.
Every confirmed job still ended with the right bits.

## The check's own mistakes

- It first left fits out of `saved_steps_hold`, and so saw one of the three jobs of violation 2. Comparing fits like other jobs gave false
  alarms: early in an evaluation, a fit's status shows the saved step of the one before.
- It flagged two jobs of the third run. `status` gives a recovery's saved step without its phase, and the check read a fault during
  loading as a return to the forward pass. `result.json` has the phase, and showed reverse. The corrected check still flags the first two runs.
- One run was void: the load had another cluster's credentials, and retried for minutes. It now stops at once.
- `--reference` had not finished the 96 x 96 x 48 gradient after ten minutes, so that job is compared with a one-node run only.
