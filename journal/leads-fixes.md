# Leads from testing 0.4.0 and its fixes

Models left these, working as testers and fixers. None has a case or is settled. "Once" was seen on the real programs; the rest come from reading.

## Lost data or work

- Once: a job that 0.4.0 removed just before the upgrade is listed as forgotten, is not freed, and comes back at `restore --archive`. It follows from the fix of [suspects-5](bugs/suspects-5.md).
- Once: disks that were rolled back gave an id again. `restore --archive` then dropped the new, confirmed job. It now lists that job: [hunches-4](bugs/hunches-4.md).
- A cluster of one machine needs no second view of its archive, so [vault-6](bugs/vault-6.md) stands there.
- `LostResults` looks for no input but the mask.
- `Cluster(archive=).submit` with `future.result()` parks nothing on SIGTERM. A notice between two `srun` steps reaches nobody.

## Answers

- Once: a continued fit keeps the false scar of a weak site and says "Converged", since that scar is now its guess. A fit of `tau_in` gets no trial of its sites, and nor may a beat with only signals.
- Once: two unreached points of 2,000 count in `rms`, and so lower a right fit's trust from 0.97 to 0.23.
- Once: lone pixels behind a scar, beside a dense disc of others, are set aside, and the scar is missed.
- Once: `result` takes a plug-in's units from the client's build. PyTorch's `make_fx` records the engine's output as a constant.
- A fit's function still jumps when the run's end passes a corner far behind its neighbours, or of a recorded duration. Its wholly unreached points still drag a fitted offset: see [pulls-1](bugs/pulls-1.md).
- Plain regions, cotangents, weights or lead fields that overhang the tissue may be mirrored.
- The zeros of `fit.regions` may orient a mask. `entering_front.cpp` uses libm's `sin`, `cos` and `pow`, which could change an archive's key.

## Stalls and messages

- Once: a gradient on 72 nodes resumed after four faults, and had not ended 70 s later. It had nearly the least memory; a hang is not ruled out.
- Thrice: a fit went on for 60 s after its `run --cluster` was killed.
- Once: a leader with another build of a plug-in refuses the others' jobs. A drained node that was forgotten by time came back as up.
- Once: after a drain to one machine, `status` both calls the node drained and warns to take no machine away.
- Once: after `replace` has dropped an earlier result, `json.dumps(job.keys)` fails.
- Twelve leads or 4,096 regions may be enough for tracks-4. A job most of whose nodes are slow never moves, since the yardstick is their median.

## From the testers of later fixes

- Once each, flipped bits changed a result from `CrossingSampler`, the numbers in `MonodomainStepper`, `StripCrossings::found_` and a block's `PackedSums`. By reading, `Evaluator::bands_`, `frame_digests_`, `SaveTracker`'s lists and `BuiltTable` itself have no check either.
- Once: a result whose copies were all deleted still showed as `done` for 15 s. `LostResults::look` takes "unreachable" for found.
- Once: electrodes that enter only through a common average reference lend full trust. So do many far ones on a sheet of 6 mm, on which `test_many_far_electrodes_lend_no_more_trust_than_a_few` first failed; it now has 20 mm.
- Once: plain noise raised the check for false walls, in 1 of 150 sheets. The title `Sample rate 30000/min` passes unheeded.
- Thrice, with no control: another user's submissions filled the disks, and stalled a job that was half done. No claim may count the saves of started jobs.
- A slow upload keeps its claim without end, and may hold up others. A paused function's cotangent may wait for another user's job.
- `Future.write` takes a folder with a truncated array as written.
- A link's trial may blame a node that serves a download. On a full disk, one hung read may still disable it all.
- A node whose listing of the archive always takes over 500 ms is never heard.
- `FramesTakeTheSavedStepsRoomAsTheLastResort` does not assert that the step went.

## The long cases at 3fbfc62e

They ran at a load of 70 to 180. Of 506, 475 held and 21 failed as expected. One held with its bug still listed, and one lacked a wheel. Those of residue-4 and plugs-6 failed, so these are open again. None of the others is traced:

| case | what happened |
|---|---|
| `keepers/unknown_keepers_cannot_be_forgotten`, `keepers/replaced_keeper_serves_its_old_records`, `keepers/first_machine_leaves_and_nothing_is_saved` | no verdict, and then they held |
| `saves/coarse_trust_is_never_saved` | it failed, and then held |
| `sharing/squeezed_fits_stand_still` | no verdict, and then it failed at a load of 50. It is open again |
| `overload/large_jobs_on_delayed_links_hold_all_answers` | it failed four times at a load over 100, once of them at 63a5155c, and again at a load of 50. It is open again |

## The long cases at 776e5a27

They ran at a load of 40 to 140 on 32 cores. Of 440, 334 held and 82 failed as expected. Fifteen more were of bugs whose fix, case or listing was then under way. Three held with their bug open, and are now marked `racy`: those of crowd-4, tracks-3 and tracks-5. Six gave no verdict, of which five [are mended](weakened-tests.md#long-cases-that-gave-no-verdict).
In `saves/steps_before_a_failed_check_return`, an assertion about the job's progress failed. That has not recurred, and is not traced.

At a load of 137, `Keeper.LargeRecordsOutlastARestartAndLeaveNoPartsBehind` and `Load.OldRevisionsGoOnceTheyAreManyBytes` ran out of time under the thread sanitizer. The same keepers' code had passed them at a lower load.

A short load of 286 jobs and 51 faults was checked against the promises. Nothing was lost or wrong, but one hanging archive was not named within 25 s: [hunches-3](bugs/hunches-3.md).

Of the archive, from reading only:

- The wait of [attics-1](bugs/attics-1.md) may also follow `accept-loss`, a lost last head or a new path, while a node is down.
- With a bucket, a new leader always holds `submit` for 3 s.
- Under a new leader, a dead node becomes a viewer of any copy that has the recorded head.
- Nobody has tried a restore on mounts that cache listings, or `stop` of a restored plug-in's fit.
