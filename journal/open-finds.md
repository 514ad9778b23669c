# Causes of the open bugs that were found after 0.2.0's review

Models found and traced them, working as testers. Each entry moves to `bug-ID.md` with its fix. scale-2, judge-1 and values-11 have their own files.

## copies-1: After any node restarts, a gradient's second copy of its maps keeps its result off the disks for ever
`rewritten_maps_block_the_result`. No race. **A fix caused it:** ledger-3's (ae358c2).

Each of three disks has 53 MiB free, and the whole result takes 40. One node that has none of the job's blocks is restarted, and loses nothing. The job computes to its end and then
stays at `finishing` in epoch 1, with 44 MiB of its own files on each disk, from two save numbers. Without the restart it ends in seconds. `save_every = 0`, so this is not recovery-4.

- **Promise:** B10, D68 (a fault costs time, and every job ends). operating.md: a job starts once its result has room.
- **Cause:** after any loss, restart or new leader, `SecondCopies::is_disturbed` orders `rewrite`. `SaveTracker::keep` then writes all maps again under a new number, though the early ones are sound.
  Those have three copies by then, and become garbage only when the job ends (`JobTable::notice`). So the job needs room for its maps twice. Since ledger-7's fix, no new epoch frees them either.
- **Fix:** order the rewrite only when a lookup finds that an early map lacks copies; or free the early maps when they are doubted (they are in memory).

## copies-3: One file whose read never returns holds the drain of another, sound node, and nothing names the disk
`one_stuck_read_holds_a_drain`. No race. It is a fault that ledger-8's fix does not reach; it was not run on the code before.

Four machines. On h0, one input's read hangs, and the disk serves on. h3, which is sound, is drained. It hands over everything but that piece, which sound h1 and h2 both have, and stays `draining`.
Every node's note is empty, and `status` only says "up to 4 pieces lack copies: take no machine or disk away". If the read gives EIO once instead, the drain ends in seconds.

- **Promise:** D51 (a drained node's data move, so that it can be forgotten), D36, B12.
- **Cause:** `MeteredDisk` now fails reads and writes of that file at once, for good, so h0 can neither vouch for its copy nor replace it. These failures bypass `error_`, so the disk is never `defective`.
  Its refusal is therefore not `lacks_room`, and `Repair::offer` waits for a third copy that only h0 could take (`has_all` stays false).
- **Fix:** answer an offer of a stuck file as `full`, so that a drain goes on with two copies as it does beside a full disk; and give the node a note that names the file.

## bounds-1: A sweep behind a long job fills the disks, and its queue stands for ever
`later_results_lock_out_a_running_job`. No fault is needed. No race, if the long job outlasts the sweep. No fix caused it: it is a hole in known-5's (f6cdddc), and is not under its "Left".

A job with a result of 64 MiB runs, with `save_every = 0`. (With 80 MiB and default saves, the control hung too, probably by recovery-4.) Forty jobs of 2 MiB behind it in its queue finish first. It then stays `running` with "its disk is full". `remove` of the forty gives "job 10 is not released, so it can't be removed", and they are released only after the first job. Only cancelling the long job, or adding disks, ends that. Control: with the sweep in another queue, the user removes it and the job ends.

**Promise.** B10 (each result comes in the end, with no operator). journal/bug-known-5.md: later results of a queue may not take an earlier job's room.

**Cause.** `lacks_disks` (placement/disk_room.cpp) leaves a running job at most eight times the newcomer's own result, so small jobs eat its room bit by bit. Third copies are not counted either (bounds-3).

**Fix.** A job leaves the whole `lasting.outputs` of every earlier unfinished job of its own queue, running or not. Or let an owner remove an ended result that is not released.

## bounds-2: While a node is down, later jobs take a waiting job's room, and its queue stands for ever
`later_results_lock_out_a_waiting_job`. One killed node, which returns. No race. No fix caused it: 0.2.0 fails the case too. But recovery-11's fix (093b841) lets all later jobs pass such a job, and known-5's does not allow for that.

Job 1 (64 MiB) needs all three nodes. With one down, four jobs of 16 MiB in its queue pass it. The node returns, job 1 starts, and stays `running` with two disks full. The four results are not released, so can't be removed. Control: no node is down, and it ends.

**Promise.** B10; operating.md: "One that fits only with nodes that are down waits for them", and "A job whose result has no room just now does not start until it has".

**Cause.** `Scheduler::awaits_disks` holds a queue back only once the earlier job already lacks room. `lacks_disks` leaves nothing for an earlier job that waits for anything else. It also counts the down node's last offered room.

**Fix.** As for bounds-1.

## bounds-3: Third copies take a job's room, and the cluster's only job waits for ever
`third_copies_take_a_jobs_room`. No fault. No race once the inputs have been on the disks for some seconds; the same job ran when it started straight after its upload. The wait is f6cdddc's, but this was not run on 0.2.0, where the disks would probably fill instead.

Inputs of 64 MiB and a result of 64 MiB pass the check at submission: the disks hold 144 MiB twice. The inputs, from a trial run that was removed, have a third copy by then. The job stays `queued`: "room on the disks, which are too full for its result of 64.0 MiB; remove some results". There is no result in the cluster. Control: with one input array instead of four it ends.

**Promise.** B10; operating.md: a job can never fit only if empty disks could not hold *two* copies, and such a job is refused. This one is neither run nor refused.

**Cause.** `outgrows_disks` counts two copies of the inputs, but the store makes three, and never gives one up for another piece's first or second. The job names its inputs, so they are never freed.

**Fix.** Drop third copies when a precious write lacks room, and offer them as room. Or count inputs three times in `outgrows_disks`.

## copies-2: A result is released as `done` while its mask's machines are only switched off, and says `saved: false` for good
`result_does_not_wait_for_its_inputs`. No race. It is a gap that ledger-1's fix left on purpose (its journal says "waiting can't help"), but the same commit promised the opposite in the manual.

The two machines with a gradient's mask are off for a minute, with sound disks. After 30 s the job is `done` and listed by `results`, yet `adhex result` can't fetch it. With both back, and three copies of all,
it says `saved: false` ("only one machine has all of it"). If they are back within 5 s, it waits and says `saved: true`. No bit is lost or wrong. It takes two machines away before a third copy exists, or three.

- **Promise:** promises.md 3: "That includes the job's inputs. After a loss ... a result waits, until all that they need is on two again", and under Not covered, "The job then shows as `refused`, until a copy returns". D30.
- **Cause:** `Epochs::finish_if_copied` takes "on no disk that answers" for "on no disk" after 30 s (3 s if the holders are up, but fail or are not listed yet), and records the result with `saved` false.
- **Fix:** for an input, wait while any member is down or unsure, and show `refused` as for a stranded job once `find_lost` says `lost`. Or state the exception in promises.md.
