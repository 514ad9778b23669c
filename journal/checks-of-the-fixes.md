# What was run against the fixes of 0.2.0's bugs

All testers are models that had not written the code. The machine had 32 cores and a load of 60 to 1,100.

## The cases, brought into `tests/bugs`
All 243 were run on 1d86bb1 in their new form. 236 failed, as they should; two of them only after a slip of the adaptation was mended.

| the other seven | why |
|---|---|
| `late_ctrl_c_destroys_a_finished_fit`, `leader_loss_misreports_the_recovery`, `interrupted_restore_runs_later`, `faults_hold_a_coarse_fit` | They held by chance, and are marked `racy` |
| `old_submit_brings_a_job_back`, `inputs_are_never_freed` | They need over the 600 s that they were given |
| `pip_command_in_a_folder_with_a_space` | There was no wheel |

The fixes were checked with the long cases' first form. All 250 long cases ran on 17bafda, at a load of up to 100. 246 held, and values-11 failed as expected. One had no wheel to install, and held once it had. `coarse_trust_is_never_saved` needed a fourth round, and held when it ran again; that is not traced. The last is [backlog-1](bugs/backlog-1.md).
`saves/job_finishes_beside_a_fallback` gave no verdict once second copies were made at once. It now takes those away, and still fails on 0.2.0.

## Testers

| part | on | finds |
|---|---|---|
| the record against the promises, with delayed and reordered packets | 1d86bb1 | judge-1 to -6 |
| the exchange, saves and recovery | 1d86bb1 | engine-1 |
| clients and connectors | 1d86bb1 | callers-1 to -10 |
| the fixes of the client | 936d40a | delivery-1 to -3, all caused by a fix |
| the fixes of the records | b65abb0 | keepers-1 to -4, the first caused by a fix |
| the fixes of faults and copies | 77508ae | faults-1 to -4, the third caused by a fix |
| the fixes of the readers | 7bc1c1b | readers-1 to -9, all caused by a fix |
| the fixes of fits and models | 7bc1c1b | premises-1 to -7; -1, -6 and -7 were caused or made worse by a fix |
| the late fixes of the records | 79e00cb | keepers-5 to -8, the last caused by a fix |
| the record against the promises, with little memory and two holders away | 1f7ee2f | ledger-1 to -8 |
| backup, restore and upgrade | 1f7ee2f | upkeep-1 to -4 |
| models, meshes, and the late fixes of the readers | 1f7ee2f | values-1 to -13, four caused by a fix |
| the fixes of keepers-5 to -8 | 9f84690 | lines-1 to -5, two or three caused by a fix |
| the fixes of sites and velocities | 28c386e | guesses-1 to -9, five caused by a fix or in its new code |
| the fixes of premises-* and values-* | 6e6c07c | axes-1 to -10, five caused by a fix |
| the fixes of ledger-* | 6e6c07c | copies-1 to -3, the first caused by a fix |
| the fixes of the leader's loop, memory and disks | bde6328 | bounds-1 to -3 |
| the record against the promises, with fits, lost disks and 16 nodes | 165cf51 | tally-1, and tally-2 as a lead |
| saves, and the fixes of saves and large records | 165cf51 | stages-1 to -4, two or three caused by a fix |
| plain use, plug-ins, and the fixes of axes-* and guesses-* | 165cf51 | usage-1 to -9, eight caused by a fix at least in part |
| the operator's tools, and the fixes of lines-* and keepers-9 | 7450e3c | duties-1 to -6 |
| the fixes of late-1 and stages-* | 549cc7b | slots-1 to -4, three caused or brought back by a fix |
| the fixes of copies and of room on the disks | bd2194b | spare-1 to -4, two caused or widened by a fix |
| the fixes of labels, velocities and starts | bd2194b | headings-1 to -11, three caused by a fix |
| the fixes of judge-1 and orders-* | 644bb1c | parts-1. The stories of orders-* were not run |
| the fixes of duties-1, -3 and -6, and of headings-11 | a3aeee2 | returns-1 and -2, the second caused by a fix |
| the fixes of headings-*, labels-* and starts-* | 17bafda | sheets-1 to -10, five caused by a fix |
| the operator's tools, and the fixes of parts-1, duties-* and returns-1 | 17bafda | chores-1 to -3, the last caused by a fix |
| the fixes of spare-*, slots-* and large records | 17bafda | rooms-1 to -4, three caused by a fix |

No tester has tried the fixes of sheets-*, chores-*, rooms-*, orders-9 and -10, scale-2 or queues-*.

## The promises under faults

| on | seed | load | broken |
|---|---|---|---|
| 1d86bb1, links with 1 +- 1 ms of delay | 7101 | 141 jobs, 24 faults | 14, from judge-6, audit-2, audit-5, access-6, promises-3 and probably promises-9. One move redid 2% more than its bound, untraced |
| 2f95400 | 9101 | 233 jobs, 55 faults, 324 recoveries | 5, from the three causes below. 95 held, and 5 had no case. All 431 comparisons of bits held |
| 1f7ee2f, `--memory 1024` with `two-away` | 11101 | 214 jobs, 36 faults | 10, which look like promises-6 and -8, the manual's exception for two holders away, and causes that the checker does not know. All 478 comparisons of bits held |
| 1f7ee2f | 11102 | 263 jobs, 39 faults | 6, from ledger-5, audit-6 and such causes. One `submit` exited with 1 in a power cut, untraced. All 512 comparisons held |
| 6e6c07c | 1616 | | cut off, with no verdict |
| 7a967a1, on 8 cores beside the full checks | 12201 | 326 jobs, 60 faults, 383 recoveries | **40, and results were lost**: see below. 61 held |
| 165cf51, without the trials at rest | 21003 | 199 jobs, 35 faults | 2, from tally-1, once the checker knew of two starts and of the new causes |
| 165cf51, 16 nodes on four cores, likewise | 21007 | 134 jobs, 11 faults | 6: commands gave up or had no answer, at a load of 500. Starvation is likely, and not shown. All 297 comparisons held |
| 4bdc089 | 31001 | 517 jobs, 52 faults, 208 recoveries | 4, from two checks: see below. 93 held, all bits among them, and 8 had no case |
| 7563676 | 41001 | 337 jobs, 59 faults, 437 recoveries | none. 100 held, and 5 had no case. Five were first judged broken, since the checker misread one status of a `verify` job |
| 7563676, `--memory 1024` with `two-away` | 41002 | 414 jobs, 39 faults, 172 recoveries | 1: [leftovers-1](bugs/leftovers-1.md). 97 held, and 7 had no case. The checker misread `verify` likewise |
| 81ea4d2, 16 nodes | 41003 | 386 jobs, 45 faults, 102 recoveries | none. 101 held, and 4 had no case. Six were first judged broken, by the checker's new rules on stopped fits and on a null `step` |

Of seed 9101:

- A preview's fibres were crossed once: audit-6.
- Five jobs left a node that "can't reach the disks that it needs". That cause is new with network-4's fix, and the checker does not know it. Whether each had a fault behind it was not traced.
- Of 843 shown steps, one had no pieces on the disks when it was first shown, just after its node's disk had hung. That is ledger-5.

Of seed 12201:

- Results and inputs were lost with the third of three disks, while `status` warned that copies were lacking. That is the manual's limit, and the harness went on too early. But last copies were also slow: see [repair-1](bugs/repair-1.md).
- `status` lost iterations, and previews were not the whole fit's beginning, because those fits have two starts. `held_out_0` is no map. The checker was wrong in all three.
- One recovery redid 1,150 steps for 512, one job went 21 s without a save, and one Python caller ended without a result. They are not traced.

Of seed 31001:

- One recovery reported 2,619 steps as redone, where the checker allows 880. The figure is true: the job computed about that much more than undisturbed. It had moved seven times between single nodes, so a plan for less memory is the likely cause, and is not shown.
- Two checkpoints seemed to stay without a second copy. Their job had ended, and the harness had just been changed to wait for pieces with no copy too. For that reason it also lost fewer disks than it should.

## Tests that were changed
Models that had not written them read the changes to old tests.

- The simulator's audit, the tests of sleeping hearts and those of sources had become looser, and are strict again.
- `cluster/test_trust.py` asks for a least trust of 0.65. Its 0.85 came from fits-8.
- `tests/audit` puts its end off while every running job advances. Its first form had no cap, and was found looser. It still is on a loaded machine, by the highest load for each core, and is as strict on a calm one.
- The search for the planted `name-is-trusted` waited for a symptom that one seed in 200 has, and failed once the seeds told other stories. It now takes the usual symptom too, and a scene shows the wrong bits.
- The model of forks is stricter on the whole, but allows more forks, as the manual now does: one was added after seed 9685 had failed. A disk of an earlier life now stays apart, where its test had it join.
- `believed_copies_test` hurries the repair that it watches.
- `Keeper.WithoutTheSecondWriteItWould` no longer has a race. `AsWouldTwoOldDisksBesideTheEmptiedOne` shows that the check of `APowerCutWithOneEmptiedDiskLosesNothing` can fail, by a worse fault and not by a planted bug.
- The keepers' stories had given warnings 5 s more, and the model of forks had excused too many answers of a former life. Both are strict again.
- Two tests of large records no longer interrupt a result with many parts of its own, since it inherits them.
- `test_a_cluster_of_one_machine_saves_once_another_joins` raced the second keeper, and now waits for it. The case of duties-6 now heals its network before it submits.
- The case of stages-3 is looser than its first form: it lets the job end in its first epoch, though no longer in its control. The sum of times in `tests/band` is a little looser too, and now checks why it ran densely.
- The audit's allowance for a scrub's report (cb0ae83) is slightly looser, since no warning can come before the report.
- `expect_the_others_to_restart` is looser: it checks nothing where a later roster has under three seats.
- Not read by another: the last changes to the case of stages-3 and to `tests/band`.

The guard's five models each passed 10,000 seeds before its last changes, and two of them 4,400 after one; seed 2197 then failed. All seven passed seeds 0 to 1,499 on a3aeee2.
Before the fix of orders-10, all seven ran seeds 0 to 9,999, on the guard of 1f3b4cb or ce11d9e, which decide alike. Two runs failed: seed 5530 by the test's mistake, and seed 2759, which is open. [Both are traced](leads-records.md).
With that fix (ecf00ae), all seven ran seeds 0 to 9,999, and only 2759 failed: [orders-11](bugs/orders-11.md).

On a0028b3 the simulator ran 10,000 new seeds, and two failed: 408000 and 408525. In both, `status` had no warning under a second after a scrub had found a damaged copy. Nothing was lost. The audit had asked for the warning before the report could reach the leader, and was changed (cb0ae83). With that, 3,374 new seeds passed on 673094c, where two long fits were cut off with no verdict, and 320 with the fix of rooms-4.

## Full runs of the checks
- The first, on 5620966, was ended early. It found a wrong new unit test, and a lock that the thread sanitizer took for held after a fork.
- The second found that `verify` called a job blown up if its loss overflowed: the step of its differences had become NaN.
- The third, the first with no `PYTHONPATH` set, found that the child which reads a mesh did not find the package where only `sys.path` had it.
- On 842c9c6, at a load of over 200, `Keeper.WithoutTheSecondWriteItWould` failed under the thread sanitizer. It must win a race in one of 20 tries, and can so fail by chance.
- On 6ee7f06, a job gave up its saved step on disks that other files had filled: see recovery-4.
- On 7a967a1, no seed of 300 caught the planted `name-is-trusted`.
- On the same code, `test_with_memory_full_the_survivors_plan_anew` failed twice of two: [late-1](bugs/late-1.md).
- On bd2194b, only the test of a cluster that grows from one machine failed, by the race above.
- Two merges each added a kind of repair, and left one without its queue, so nodes ended. The simulator showed it within minutes (62b4dd0).
- On a0028b3, a keepers' test hung under the thread sanitizer, and did so again in 6 of some 300 runs. There `vfork` is a fork, and our handler allocated in the child, where another thread had held a lock of the sanitizer's. It no longer allocates, and 555 runs passed. The other parts passed.

## Forty users
With jobs of 512 blocks and a kill a minute, on four cores: six nodes gave 69 right results of 69, but changed their leader three times without its death. Ten nodes, beside the simulator, ended no job in six minutes. The nodes were starved, which is the likely cause and is not shown. [queues-1](bugs/queues-1.md) may be another. The full 15 minutes have not run on calm cores.

## The main job
A gradient of the real ventricles at 0.5 mm, with three beats on four lasting nodes, kept its digest when a node was killed in the reverse pass (549cc7b). A default fit at 1 mm, of 50 iterations, kept its digest through two such kills (17bafda).

`adhex bench larchmont --shape 384 384 128 --nodes 4 --threads 8` ran by turns on an idle 32-core EPYC guest. All six runs had one digest. No cost shows beside the spread.

| build | seconds |
|---|---|
| 1d86bb1 | 90.7, 94.5, 83.9 |
| a0028b3 | 89.5, 86.8, 82.7 |

The manual's times are of 0.2.0.
