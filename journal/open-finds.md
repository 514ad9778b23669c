# Causes of the open bugs that were found after 0.2.0's review

Models found and traced them, working as testers. Each entry moves to `bug-ID.md` with its fix.

## keepers-5: A line with one voter and saved results gives way to empty records
Cases, in `keepers/`:

- `lone_keeper_gives_way_to_empty_records`: `accept-loss` on h1, then a new h0 and h2 while h1 is off. No race. (One more run gave `accept-loss` too early and had no verdict; the case now retries. The control ran before that edit.)
- `one_disk_lost_after_a_restore_empties_the_records`: the power fails as `restore` returns, and h0 boots first, empty. h1 and h2 both leave their sound copies. The cut must come before the second voter, about 1.5 s.
- `drained_second_machine_joins_empty_records`: two machines, h1 drains, h0's disk is lost and it boots first. No `records` command, and no race. It is keepers-3 with a power cut.

A saved result gives "there is no job 1". `status` warns of no fork or loss. Old copies are set aside; the first two cases showed the node's note of that.
**Promise.** B10, D35; operating.md: the first machine "gives way as soon as it meets a node that knows better", and forks "stay apart" with a warning.
**Cause.** lines.cpp: `beats_lone` yields to any rival with two voters; `holds_out` needs `line.voters() > 1` and a seat. This is the "Left" of bug-keepers-1.md, not caused by that fix, and not in the manual.
In the third case h1 also loses its seat at once, though the manual says "The last two keepers must stay up" and that a drainer stays until its successor serves "if there is one".

## keepers-6: In a cluster that was ever restored, a restart ends a fork in favour of the empty side
Case `keepers/restart_ends_a_fork_for_the_empty_side`. No race. A hole in the fix of keepers-2.
The last keeper holds out and `status` warns of the fork. The two empty machines are merely restarted. The keeper then joins them, the warning goes, and the saved job is unknown. Its copy is set aside.
**Promise.** operating.md: "They stay apart ... So does a keeper whose fellows' disks are all lost"; B10.
**Cause.** `holds_out` takes `rival.position.generation >= setback_leap` as proof of an order. But `consider_founding` uses `next_generation(reports_of_all_lines())`, so the empty line went from generation 1 to 103 on hearing of the real one's 102. Any earlier `accept-loss` should do the same (not run).

## keepers-7: After a restore on a keeper with no copy, a sound job is refused for good while added machines are off
Case `keepers/restore_on_an_empty_keeper_refuses_a_sound_job`. Caused by 774b9e9, which reopens operator-7. No race, but some input must have moved wholly to the added machines.
They boot 80 s late, with sound disks. The job is refused and released: "no copy is left of a piece of observed_0". At 15 s it gives its bits.
**Promise.** D22, "never refused for a silent node"; bug-operator-7.md says that in this very event it "goes on". The manual's new "whose input has gone is refused after 60 s" does not fit: the input has not gone.
**Cause.** `keep_later_nodes` reads only this node's copy, though h2 had a sound one; `Driver::wait_for_piece` then refuses after 60 s as `set_back` is true.

## keepers-8: One flipped bit in one keeper's `etcd-version` stops the restart of the cluster
Case `keepers/flipped_etcd_version_stops_the_cluster`. Caused by the fix of operator-15/reports-12 (5872631). Always fails, but needs damage in one of few bytes.
"3.4" reads "3.5", that node exits, and after a power cut the others wait for it. Its message says to install etcd 3.5, or to move every node's members away.
**Promise.** D45: three keepers restart unattended with one damaged disk.
**Cause.** The note has no checksum (server.cpp, `check_can_read`). The same journal page rejects this for `copy`.

## faults-1: A leader whose disk can't be listed takes no job, and keeps the lead
Case: `leader_with_a_bad_disk_takes_no_job`. Not caused by a fix: 1d86bb1 fails too. It always fails once that node leads (3 of 3); the control, with the same disk on another node, holds.

- **Seen.** After a power cut, one of three machines comes back with a folder of pieces that gives EIO when listed. `status` works and calls it `defective`. It leads, and `submit` of a job with an array still says "the leader does not answer" after 90 s. The other two machines are sound.
- **Cause.** `NodeStore::find_inputs` goes through `Parts::later` (`src/store/node_store.cpp:43`), which waits for the node's own listing, although it only asks peers. A disk defect does not make a leader give way. `find_lost` waits in the same place, so by the code such a leader also finds no lost result and no held save.

## faults-2: A job stays for ever on a node whose disk can't be listed
Case: `job_waits_on_a_disk_that_is_not_listed`. Not caused by a fix: 1d86bb1 stands still too (there the disk is not named, so I replaced the case's wait for that by 15 s). It always fails (3 of 3; a first version of the case passed once, as it took its baseline before the cut). The control, where every read, write and sync fails but the listing works, holds (3 of 3).

- **Seen.** A gradient runs on four nodes, and the power is cut. One comes back with such a disk, and is `defective`. The job resumes on the same four, and is `running` with no note and no new save for 120 s. The three sound nodes have room for it.
- **Cause.** `get` and `put` wait in the same `later`, and never answer. So `SaveIo::failing_since_` is never set, and the node never says that it is stuck. A node with a disk defect keeps its blocks. Letting the store use its peers without a listing should cure faults-1 too.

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

## judge-2: One keeper with a slow link keeps the whole cluster from restarting
`one_slow_link_stops_the_restart.py`. New; not records-6 or known-6, since all disks and etcds are sound. Always fails (2 of 2) if the slow keeper has the best copy, which the script arranges by killing it last; ties go to the first name.
The control, with a quick link, is back in 5 s.
100 results with records of 90 kB. One keeper's link falls to 10 Mbit/s, and the cluster serves on. After all nodes are killed and started, nothing is served: the same founder failed 9 and 10 times in 100 s, with no progress.
`status` says only "no keeper is known to serve the records". By reading, any records with 4 MiB in 1,000 keys do it. The same failure was logged with 25+-25 ms of delay on all links.
- Cause: `Table::seed` (`src/etcd/table.cpp:18`, `:112`) writes batches of 4 MiB. It allows 30 s, but etcd ends each request after about 6 s: "etcdserver: request timed out". One failure ends the whole generation
  (`Guard::seed_if_all_entered`), and the next has the same founder (`src/etcd/founding.cpp:92`) and the same batches.
- Fix: small batches, repeated on a timeout (the puts are idempotent); name the failure in `status`.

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
