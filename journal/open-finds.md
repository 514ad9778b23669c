# Causes of the open bugs that were found after 0.2.0's review

Models found and traced them, working as testers. Each entry moves to `bug-ID.md` with its fix.

## judge-1: On slow or delayed links, one job with a large record takes the whole cluster down while it is being submitted
`large_job_on_slow_links_stops_the_cluster.py`. New. Always fails (10 Mbit/s: 2 of 2; delay and reordering, argument `delay`: 2 of 2). The controls, with a small record on the same links, hold. Three sound nodes with 10 Mbit/s links (tbf), one `submit` of a job with the allowed 450,000 wavelet values. The bytes need 7 s. In 150 s it was never confirmed,
sound keepers gave up their etcd 36 times, 27 of 29 calls of `status` got no answer, and the message advises `accept-loss`. The same with 25+-25 ms of delay on each link and four such jobs.
Quicker links only shorten it: one job at 20 Mbit/s ended the generation and took 54 s; 12 jobs at 100 Mbit/s cost a keeper and a minute without service (1 run each). The manual names no least speed.
- Cause: fixed times, whatever the size. The job's 4 MiB go in the transaction that also renews the leader's claim (`src/control/recorder.cpp:55`), with 3 s (`src/etcd/keeper.cpp:18`) against a lease of 2 s.
  A timeout sends it again after 20 ms (`recorder.cpp:88`), though etcd still replicates the first copy, and the client repeats it at each new leader. Behind those copies etcd's leader confirms nothing for 4 s,
  and the guard destroys its member (`src/etcd/guard.cpp`, `vain_lead_limit`); the others follow by `stall_limit`. The restart then meets judge-2.
- Fix: write large records in small parts ahead of a small commit, or keep them in the store. Don't repeat a transaction that is still moving.

## judge-3: Jobs that have been removed fill every keeper's memory and disk
`removed_jobs_fill_the_keepers_memory.py`. New (access-7 is about kept records). Always fails; the control, with 45 kB records, holds at 55 MiB.
Plain use, no fault: submit, fetch, remove, 120 times in 2 minutes, with a 4 MiB record. With no job kept and `--memory 1GiB`, each keeper's etcd holds 1.7 to 1.9 GiB of anonymous memory, and `records/` 2 GB.
It grows by 15 MiB a job, in a straight line (4.1 GiB after 263 jobs in another run), on all keepers at once, so small machines lose them together. The kill itself was not played.
- Cause: etcd's history is bounded by count, never by bytes: `--snapshot-count=10000` (`src/etcd/version.cpp:28`) keeps up to 15,000 raft entries in memory and in the log, and `--auto-compaction-retention=10000`
  (`src/etcd/server.cpp:30`) as many revisions. Each job writes its record twice (spec and result). Nothing is counted against `--memory`, and a restarted keeper is sent it all again.
- Fix: keep large records out of etcd, or snapshot and compact by bytes written.

## judge-4: Downloads of a job with a large record depose leader after leader
`downloads_depose_every_leader.py`. New; kin of scale-2, but with one kept job, and another cause. Failed 2 of 2; it needs enough calls at once for the machine (40 did not do it).
120 `adhex result` of one finished job, no fault: 38 leaders deposed in 100 s, 54 downloads ended, and another small job took 71 s. Eight at a time, the same 120 end in 12 s with no change of leader, so it is no mere slowness.
- Cause: each `result` and `status` loads the whole result record from etcd, with no cache or merging (`CallHandler::load_result`, `LostResults::look`), on the keeper's four FIFO threads (`src/etcd/keeper.cpp:16`).
  The leader's renewal waits in that same queue, past its lease of 2 s. Clients give up after 1 s and ask again (`src/client/link.cpp:64`), and all calls are repeated at each new leader.
- Fix: give commits a thread of their own; merge and bound loads.

## engine-1: A job never leaves a slow machine while a beat is run again densely
Case: `engine/slow_machine_is_kept_through_a_dense_rerun` (95 s). It always fails (2 of 2), and is no race. The control holds (2 of 2).

- **Seen.** A gradient with default settings runs on three of four nodes. It is near a fit, so its beat is run again densely. One node then runs for only 4% of the time.
  `status` calls that node `slow`, and a fourth node is idle. Yet the job stayed in epoch 1 for the 60 and 70 s that were watched, at 2,300 to 2,700 steps in that time.
  The control is the same job with `dense = true`, and the same stall at the same step. It moved after 4 and 8 s.
- **Cause.** A rerun adds a forward pass to `planned_` (`src/driver/program_beats.cpp:59`), so `fraction_done` falls back to where the beat began. `MovePolicy::advance` counts only what passes
  the high-water mark `furthest_` (`src/placement/move_policy.cpp:39`), and `advises` refuses every move while it sees no progress (`:87`). That lasts for the whole dense forward pass.
- **Not core-2 or core-3.** The node is found to be slow, and `fraction_done` is under 1. Counting the trust's probes, which is core-3's fix, leaves this as it is.
- **Fix.** Measure progress by the cell-steps that were done, or lower `furthest_` whenever the fraction falls.
- **Kin (read, not run).** The same mark holds a job after a `fallback`, after `Outgrown`, after a crash that goes far back, and in a `verify` that began again. It also holds back the moves to free nodes
  and to more memory, which a dense rerun needs most, since the job was placed for sleeping tiles.
