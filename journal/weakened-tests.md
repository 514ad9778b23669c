# Tests that were loosened, and whether that was right

A model that had made none of these changes read each one's history. Where it could, it put the old check back and ran it. No restored check showed a bug of the system.

## Loosened before 0.4.0

| change | verdict |
|---|---|
| The keepers' ledger lets two voters answer without a write, if a `restore` missed it through a bad disk, or in the rounds that part two sides | The old demand was wrong. Keepers that can't hear of a write can't wait for it, and the ledger still fails if it is lost once all is healed. Without the second excuse, all 15 seeds of former keepers fail, as their story demands. The first is narrow: 95 seeds pass without it |
| A keeper that returns after a `restore` with a later job makes a fork, where two cases wanted it to join | The old cases were wrong: joining dropped a saved job, and [its disk looks the same](records-saves.md#a-second-look) whether that job came before the `restore` or after. The third case's old story is still a case |
| A continued default fit starts within 1e-6 of the earlier loss, and not at it | The equality can't hold since `fit.tolerance`: the earlier loss is a last run's, and the new one a trial step's. They differed by 2e-10. Two exact checks now stand in: the gradient's norm, and the misfit of a fit that continues at 1e-12. We first tried that fit's loss, but its default weight differs by 1e-10 |
| Trust with an unrecorded receiver was compared only at a tolerance of 1e-12 | The old check was right. It is back, and holds |
| Jobs need not end beside a full zone, and may give up their saved step there | The old demand was wrong: a result that ended would be in one zone. To give up a step for a result's room was in the promises before. Only steps that are freed at once are excused, and only beside a full zone |
| The audit accepts a shown save without its passes after a failed check | Right, since that save may hold the fault. It needs a failed check in or after the save's epoch |
| The audit accepts an iteration from the archive outside its epoch | Right, but it took the leader's word for it. It now wants that very state among the entries that were read from the job's folder |
| The last loss of a random fit with total variation and sparse electrodes is not compared with NumPy | The old check was wrong there: the loss has the levels before their smoothing. Such fits had been left out altogether, and now have all other checks |
| The band's bound takes the mean residual over the beats | Right. The promise says RMS, and one beat has the same bound as before |
| One upgraded fit of 0.3.0 does not have its first two losses compared | Right: its history is of a second search. Its loss and arrays are still compared |
| A keeper's image after a power cut has its `known` from before the write | The old image could have a `known` later than its log, which no power cut leaves. But one from after the write was no longer tried. `Keeper.NorIfThatDiskHadAlsoNotedTheWrite` waits for it, and copies the log next |

## Loosened since

| test | what it demands again |
|---|---|
| `Audit::check_save` | A save from a job's own archive must have been read there too. It may come in a later epoch, as [outside-3](bugs/outside-3.md) needs |
| `Audit::is_a_return` | The shown save is forgotten when its record is erased |
| `Rig::put` | A test's faults strike every write. A piece that is there already only needs no more room |
| `Fleet::catch_up` | It always looks twice. Only a job that has ended, or ended an evaluation, between the looks may be behind |
| `FullDisks.AJobGoesOnFromWhatItHasLeftForItsFrames` | The checkpoint was there and is freed, and the step stays |
| `FailedChecks.NoSaveOfTheBeatIsTrustedAfterAFlipInMemory` | The machine is barred |

**The simulator's drains** had got a new draw, for a second drain just after a `resume`. That changed the later faults of every seed with a drain. It is now a kind of its own, which a seed gets only by `--frequent 'second drain'`.
The nodes draw from the same source as the faults, so a change of the protocol still redraws a seed, and that of [rooms-6](bugs/rooms-6.md) proves little.

The new fault seldom reaches that trigger either: with the bug planted as `any-drain-counts`, one seed of 60 failed. The node's next offer mostly comes too soon. `ASecondDrain.IsNotEndedByTheNodesWordOfTheFirst` withholds it, and sees the planted bug.

## Tests that could fail by chance

| test | finding |
|---|---|
| The seeds of rooms-6 and [orders-12](bugs/orders-12.md) | Both were real faults, and are fixed. 40 new seeds with moves and 66 with an archive passed. Rare faults that nobody knows may still reach a redrawn seed |
| `DriftingSpeeds.DearMovesAreSoonGivenUp` | Its speeds have a random source of their own, so the triple that fails can't be drawn. Eight other seeds of the network and the nodes gave 0.913 to 0.943, for a bound of 0.9. The one move costs 60 of 700 s, so the margin stays thin. It is unchanged |
| The search for `name-is-trusted` | 5 of 60 seeds catch it, and it may try 300. At that rate it fails once in 10^11 |
| The search for `order-asks-nobody` | 10 of 80 new seeds catch it, and it may try 2,000 |
| `saves/coarse_trust_is_never_saved` | It needed two, two and three of its three rounds, at a load of about 100. The fourth is still not traced. It is a long case, which CI does not run |
| `slurm/time_limits_lose_a_fit` | Not run. It is a long case too, and needs cores of its own |

## Long cases that gave no verdict

| case | mending |
|---|---|
| `disks/no_warning_once_there_is_room` | Its setup allows the warning that no disk has room. Its 15 quiet seconds allow none, as before |
| `archives/unarchived_job_loses_its_inputs` | The jobs' folder is read-only for a while. It fails on 0.4.0. A full disk did not: the job then had an empty folder, and was listed |
| `archives/archived_inputs_bring_nothing_back` | The archive's disk has room only for the inputs, which the case now asserts. It fails on 0.4.0 |
| `flipped_bits/slow_machine_is_kept_through_a_dense_rerun` | It waited to see a step above 8,000, which the sleeping pass can leap over: `status` showed 7,944 and then 0. It now waits for the step to fall |
| `access/any_account_can_hold_a_nodes_start` | It passes over a descriptor that has closed, and asserts that it found the node's socket |
| `archives/slow_bucket_never_catches_up` | It finds MinIO, and holds |
| `saves/steps_before_a_failed_check_return` | **Not mended,** since it did not fail again: it held 5 times, and 13 more with a shorter first run. It now prints the job's status if that assertion fails |

`Keeper.EtcdRefusesTheCertificatesOfResearchers` failed once, under the thread sanitizer at a load of 180. Its control asks once, with a short time limit, whether a node's own certificate is served. That control now waits, as in `seed_test.cpp`. The researcher's refusal is asserted as before. Nobody else has checked this change.

## Changed after 8b3b0c45, for 0.6.0

A model that had made none of these changes read each beside the product's change. Tests that only gained rows or checks are left out.

| change | verdict |
|---|---|
| Six cases of sharing and two of Slurm have 0.59 to 0.7 of their memory | As strict. The large job's least memory fell from 318 to 187 MiB, so it needs 93% of three nodes, as before. `second_outage_ends_a_slurm_job` was only read |
| Three cases of dense reruns have a `tolerance` of 1.001e-12 | As strict. The default no longer runs their beat again, and each asserts that it did run again |
| `one_flip_in_reverse_costs_the_whole_run` flips `tau_in`, and not `sigma_l` | As strict: the old flip hit nothing, and the case still demands one recovery, from the reverse pass. `FlippedBits` flips the coefficients that replace the conductivities |
| `remounted_archive_is_never_used` asks for its job's id, and `lost_node_hangs_a_jax_gradient` waits for its job's nodes | As strict. Only their setups changed |
| `test_a_stored_archive_brings_its_jobs_back` | Stricter than in 0.5.0. It compares every array with the stored one to 1e-9 again, trust included, and also the verdict with a fresh fit's |
| A stored result with no predicted map is compared without the new one | As strict. Format 7 has such maps, and they must keep their bits |
| `test_the_next_job_reads_the_fitted_fibres` passes over the predicted arrays | As strict |
| The planner's unit is at most 5 machines, and not 6 | Stricter |
| The ECG's `compare` took only the leads that were written | **Weaker:** a dropped lead passed. It demands all leads again |
| Three strips with a level top are no longer refused | The onset must now be right by itself, but the beat was **no longer compared.** It is again, with `--onset` |
| Spikes with a slow tail are no longer refused | They had **wider limits** than other spikes, and did not need them. They now have an error under 0.05, and may not begin early |
| The pulse that needs `--paced` is 1.5 mV, and not 4 | The old pulse is now removed unasked, within its old limit. `--paced no` had a **lower limit,** so its old check is back on the old pulse |
| `test_so_they_do_with_a_mask_unless_a_scar_is_dense` wanted a saving of 8% of the cells, and not 10% | **Weaker,** in speed only. The old saving needed the near back edge that gave a wrong answer. The count is exact and is 9.5%, so it now wants 9% |
| `test_futures_go_on_with_the_last_machine` is removed | Right. It came and went with a fix that showed steps as saved on one machine. [plugs-3](bugs/plugs-3.md) is open again, with both its cases |
