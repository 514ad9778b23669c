# The manual of 0.5.0: its promises and its length

## The problem
Models working as testers found eight sentences narrower than in 0.4.0. Most came from c55886de, which made pages agree that had contradicted each other. A weaker promise is no fix, so each was compared with 0.4.0's whole manual (829d7477) and with the code.

The rule: restore a sentence that is true; keep a limit that 0.4.0 stated on another page; put a real change in the changelog; and list a broken promise as a bug.

## The decisions
| 0.4.0's sentence | what was found | decision |
|---|---|---|
| One job never mixes two versions | Its `operating.md` and `archive.md` resumed a fit after an upgrade | Restored for every job, with that one exception. "One gradient" had also given up forward jobs |
| A result waits until all it needs is on two machines | Its `operating.md` had `saved: false` for a result whose input is gone. Such a result is not shown as saved | The promise stands alone again. The limit is under what two lost disks can take |
| An archive that fails stops no job | Its archive pages had `run` and a new cluster start nothing, and a job wait for a piece | Kept, and each of these is now named in place of "needs nothing from it" |
| One machine saves nothing, unless to an archive | True | Restored |
| A cluster waits if it has shrunk to one machine | Its `commands.md` ended a `run` with too few nodes, and its `slurm.md` went on with one and an archive | "Lasting" is kept, and the page says what a temporary cluster does |
| What is archived outlives any number of disks | Its next list said that an archive is one copy, so the archive's own disk was never meant | "The nodes' disks" is kept |
| A job is refused after three crashed nodes, once those have restarted | A crashed node now restarts itself ([suspects-12](bugs/suspects-12.md)) | A real change, now in the changelog |
| A result or an iteration may take the saved step's room | That took 4 s, and now takes 30 s or more. Frames waited for ever, and now take it after 5 minutes ([passes-2](bugs/passes-2.md)) | A real change, now in the changelog |
| Each user can run at least one job | The same section had a third user wait beside a pair. "Unless two jobs are paired" said more than that | Restored, and the paragraph on pairs stays |

Four more differences were read:

- "A coarse grid's work is saved between its gradients" is true, and is restored.
- Ids also jump when an archive is emptied or gone, which the changelog says.
- A cluster's archive left out paused jobs in 0.4.0 too (`archive/cluster/job_copy`), though no page said so.
- Pairs were "far slower" without disk because of [residue-16](bugs/residue-16.md), which is fixed, so that excuse went.

## What is not covered, against the project's aims
All of these stood in 0.4.0. They were judged by reading, and nothing was run for them.

| the aim | the manual | judgement |
|---|---|---|
| A crash loses at most the work since the last saved step | Side-by-side beats with a record over 2 MiB start again on fewer threads | **Less than the aim,** after one ordinary crash: the rest of [recovery-13](bugs/recovery-13.md) |
| the same | On full disks a job deletes its saved step | **Less than the aim,** though status stops showing that step. The other choice is to wait, perhaps for ever |
| the same | A failed check, a dense rerun, or two machines lost together | None is one crash. A save that may be wrong can't be used, and two copies were promised |
| Gradients match a reference to 1e-12 | Not one that is 0 but for rounding | No relative bound exists there. values-11 is listed as a bug |
| Bits are identical across reruns | Not with other `blocks`, `round_steps` or versions | Those are no reruns |
| Saved means on two machines | One machine, or `saved: false` | Neither is shown as saved |
| Results come in submission order | Within a queue; a `restore` forgets some | A user who wants one order uses one queue |
| Never wrong | Wrong arithmetic, some flipped bits, lying nodes | These faults are beyond crashes and stalls. Those with a case are listed as bugs |

## The length
The fixes had taken the README and `docs/` from 41,487 words to 43,956, by `wc -w`. Most cuts are [inner workings](inner-workings.md) that no user can act on, and [figures of old releases](earlier-runs.md#later-figures-that-left-the-manual). The rest was said twice.
Formats, limits and upgrade steps stayed. The verdict's checks of weak stimuli and false walls grew, since two table cells had become unreadable, and lacked the code's newest conditions.
