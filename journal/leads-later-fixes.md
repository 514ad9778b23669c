# Leads from testing fa9c4966 and the fixes after it

Models left these, working as testers and fixers. None has a case. "Once" was seen on the real programs; the rest come from reading.

## Lost data or work

- `PieceSearch` skips a running job's save and frames, and the arrays of jobs that a restore forgot, so their last holder may be forgotten.
- A drain hands over no `records/set-aside`, so replacing all machines drops those backups.
- A queued job whose plug-in was only on a forgotten machine is still refused.
- A node with an old copy of the archive below its mount point gets the whole archive on its own disk.
- Other jobs' results and checkpoints can take the room for a job's saves.
- `restore` exits with 0 before its order is safe on other keepers.

## Answers

- Of 12 fits with a lone site that was far too weak, 8 named it, where fa9c4966 named 11. The three had up to 2% of their cells wrong and trusted. Of 12 true but barely sufficient pairs, 3 were faulted, for 2 before.
- Once: `verify` failed a harmless jump with `sigma_l` 0.01% from the truth, which fa9c4966 passed.
- Once: `meanAPD50.npy` is taken for APD90. An attribute `sample_interval = 1000`, in microseconds, is refused and not doubted.
- Once: `LAT valid` also acts on its row's APD. `APD valid` is refused for `observed`.
- `repol_50.npy` passes for 90%, and `pacing amplitude in V` sets the unit if all values are under 0.2.
- Two surfaces that touch anywhere may be joined everywhere. A bath that is marked at the nodes is not checked.
- With oblique fibres, a kept velocity depends on the other conductivity, which a function's gradient may miss.
- A fit that is stopped in its last member of the error bars, and then crashes, may write bars from a cut search.
- Luo-Rudy 1994 and Hund-Rudy are about 1% from their secants, and raise no doubt.
- `to-mesh` keeps an earlier result's arrays beside the new ones. The report's traces skip samples, and so may miss spikes.

## Stalls and messages

- Twice: after a node's loss, a job that had never started took a running one's memory.
- Once: for some seconds after a change of leader, `status` showed more memory reserved than a node has.
- A stream of small jobs may keep overwriting the first waiting job's claim to memory.
- Uploads leave room for jobs that still wait for memory, and for checkpoints that may never fit.
- A cut of only etcd's port between two zones is not cured by the fix of bits-6.
- A key ignores `accept`, so adding one for a doubt after the run still gives the doubted result.
- With a bucket, each new leader holds `submit` for 3 s. A job's recall of a lost input has no limit on its tries.

## Older suspicions

These verdicts come from reading, unless a bug or a run is named.

| suspicion | verdict |
|---|---|
| only two of five keepers note a `restore` | real: [duties-7](bugs/duties-7.md) |
| a leader with no view asks for no witness | real: [witness-4](bugs/witness-4.md) |
| old or empty listed disks start while all present keepers are off | No rule can tell that from a first start. In one run the fork was named, and the manual's steps brought the job back |
| two of three keepers' disks are rolled back; two of five, with a third keeper absent | more faults than are promised. Nothing is erased |
| a paused gradient's map changes in its last bits at a dense rerun | true, and within the bound |
| a torn copy of a keeper's folder; the rerun estimate for other models | not tried |

## The simulator

At fa9c4966, seeds 7000000 to 7001870 passed, and 7100000 to 7102393 with `--moves`. Seed 7001871 never ended: at 7.6 simulated seconds, all its time went into passing on the probes of a link's trial.
A lap has 36 trips, and a bad network was repeating messages, so the probes multiplied at each trip: [probes-1](bugs/probes-1.md).

## The long cases at 67c29f0e

At a load of 80 to 170, `saves/coarse_trust_is_never_saved` and `overload/kept_pieces_swamp_the_nodes` failed or gave no verdict. Neither is traced.

## A finding with no case

Wrong cells behind an unnamed weak site [did not show](last-findings.md#what-did-not-show). But fits that stop with "A stimulus may be too weak" kept their trust in up to 83% of cells that were off by a factor of 1.4.
