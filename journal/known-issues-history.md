# The known issues of 0.5.0, and what had been tried

This is the README's list at 5d3235f6, with the history of each bug. [The known issues](../docs/known-issues.md) has today's, without histories.

These bugs are open, worst first. Models found them, working as reviewers and testers. Each has a case that shows it and is expected to fail. Unless its line says otherwise, no fix has been tried yet.
Each fixed bug has a file `journal/bugs/ID.md`, which also names related inputs and faults that its fix does not reach.

| bug | kind | what happens |
|---|---|---|
| residue-7 | lost data or work | A flipped bit in a block's cached ghosts, or in an array that rests between passes, discards every saved step of the beat. Fixes have cured states, adjoints, coefficients, tapes, checkpoints and tables of cells. One for all arrays gave wrong gradients, and was undone |
| hunches-4 | lost data or work | Disks that are rolled back to before the cluster had an archive, or to 0.4.0, and start without it, give its ids again. `restore --archive` then replaces the newer job, and lists it as forgotten. A fix has cured later disks, and two for these were tried and undone |
| attics-3 | lost data or work | If a gateway buffers 20 s of a slow upload, `run` gives up a working bucket at a notice. It writes its preview and exits with 3. The fix of a hanging bucket caused this, and stays since that lost the preview too. Waiting longer was tried, but for 30 s the two look alike |
| remnants-1 | lost data or work | While no node sees a cluster's archive, a current copy or a shared empty folder passes for it. No fix is possible: a moved archive looks the same |
| remnants-2 | lost data or work | Some small values have no check against flipped bits, which can spoil or change a result |
| remnants-3 | lost data or work | After five minutes of full disks, a job with frames deletes its saved step |
| remnants-4 | lost data or work | In Python, an archive that fails slowly, or hangs in a large write, holds a fit's preview past a notice |
| digits-7 | wrong answer | A split run differs from one long run if a smooth source starts at the cut. Another pulse cured that, but was undone, since it changed the objective of stored fits |
| manuals-7 | wrong answer | An ECG that begins 4 ms after the stimulus makes conductivities 50% too high, and the fit says "Converged". Put NaN before it. A fix spoilt sound fits, and was undone |
| rungs-4 | wrong answer | A stated `repolarisation_weight` of 1 or more can dig a trusted false scar in a fit of speed and durations. A fix has cured the default |
| rungs-1 | wrong answer | With `offset = "fit"` and slow activation, a late spike can pass for the T wave, so a guess of `tau_close` is trusted. Two fixes have cured faster tissue |
| ushers-4 | crash or hang | A restart waits for a keeper that lost its own name with its disk, if the new node at its address has been started twice. Start that node with an empty folder again. A cure turned a wait for a late keeper into a loss, and was undone |
| stokers-2 | crash or hang | A restart also waits for such a keeper if its address is a listed node's old one, since no new node may start there without a leader. Give the new node the lost name. A cure would risk the same loss |
| ushers-2 | crash or hang | A program that keeps writing to most keepers' full disks takes their reserve while their etcd restarts. Nothing is then served until room is freed |
| seats-2 | crash or hang | If one of two zones is too full for etcd, `remove` and `result` wait until its nodes are drained. The fix that keeps records in two zones caused this, and stays since it prevents a loss. A cure took the keepers' reserve, and was undone |
| sieves-5 | crash or hang | A fit with a weak stimulus is taken by disks with room for one search, and then waits for room in its second. The fix that tries weak stimuli caused this, and stays since it prevents a wrong answer |
| outside-1 | crash or hang | The manual's script is not requeued if its own machine is lost between two runs. A fix has cured a loss during a run |
| judge-1 | crash or hang | On heavily overloaded cores and links that delay and reorder packets, jobs with large records can go unconfirmed for minutes. A fix has cured lesser loads |
| remnants-5 | crash or hang | A plug-in that calls `_exit` ends nodes for good |
| pegs-2 | crash or hang | A job can start that the smaller of two zones has no room for, and then holds up all submissions. A fix has cured zones of one machine |
| values-11 | other promise | A cardiac gradient whose terms nearly cancel is up to 1e-11 from `--reference`. No fix is possible in doubles: an input's last bit moves it as far |
| headings-10 | other promise | Traces labelled `CS 3, CS 4, His 1, RV 2` are refused beside receivers with the ids 1 to 4, since those numbers could be the ids in another order. Give the receivers those labels in a column `name` |
| plugs-3 | other promise | Once it has given out a future, `Cluster(slurm=True, archive=...)` gives up when one machine is left. A fix has cured `run` alone |
| merits-2 | other promise | True walls are called false, and the fit loses its trust, if the real upstroke is sharper than the model's. A fix let false walls pass, and was undone |
| columns-10 | other promise | A fit to signals from two sites, with a guess twice too high, is 21% off at the limit of 50 iterations. Another order of search cured it, but spoilt early starts |
| crowd-5 | other promise | Fits that gave up memory can stand still, since a third fit may start in it. Two fixes have cured other ways to that |
| receipts-4 | other promise | If no node is idle, a job stays on its only node however slow that is |
| receipts-6 | other promise | After a node dies, one job of a pair can wait for all of the other |
| receipts-7 | other promise | A long job with `save_every = 0` gives up no spare memory, so a job of a second can wait for hours |
| stitches-3 | other promise | The `final_state()` of a run in m/s raises `rested-velocity` in another process. Accept it, or send the job or the result. A fix has cured copies within one process |
| reruns-4 | other promise | Just after `records restore --archive`, a job may show as `refused`, for a lost input, until the archive is read again |
| reruns-1 | other promise | The end of a fit's trust has no save, and takes about as long as a forward run. Faults that come more often hold the fit there |
| manuals-4 | other promise | A title such as `150 Hz low-pass` raises `clock` if nothing else gives a recording's times. Accept it. The fix that reads rates in titles caused this, and stays since it prevents wrong answers |
| remnants-6 | other promise | A job whose input's holders are down keeps its memory from others |
| remnants-7 | other promise | After two losses within ten minutes, a Python `Cluster` on Slurm stays on one machine |
| remnants-8 | other promise | A fit may not name a lone weak site |
| remnants-9, remnants-10 | other promise | A slow link is missed between two sound machines, or at a job's busiest node if bad from the start. So is a job's only node at half speed |
| remnants-11 | other promise | On mounts that cache listings, like sshfs, archived jobs briefly count as behind |
| remnants-12 | other promise | With over 16 full disks, pieces briefly get over three copies |
| dials-6 | other promise | `to-grid` refuses a surface whose parts touch without sharing nodes, if a bath lies within about 2 mm of that seam. Give `--accept thin-tissue`. A fix has cured baths further off |
| manuals-8 | other promise | A sound site is called too weak, and all trust goes, if another site's front just meets it. A fix let weak sites pass, and was undone |
| tines-4 | other promise | A fit is refused if `held_out` takes all leads that are not NaN. Give another `held_out_seed`. A fix has cured jobs whose leads are all recorded |
| rungs-3 | other promise | A job that repeats a fit may take another default `repolarisation_weight`. State it. The fix that lowered that default caused this, and stays since it prevents wrong answers |
| numerics-10 | speed | A gradient of tissue with a mask, such as the ventricles, runs again densely if its residuals are a noise of about 0.3 ms. By formula, about 1 in 130 gradients of 500 million cells also runs twice, for a crossing at a step's very end. The results are right. Both estimates take the worst case, and no sharper ones have been shown to be sound |
| reruns-2 | speed | Nodes that keep 390,000 pieces take about half a core for 45 s after a restart, and on an overloaded machine more than the case allows. An earlier fix has cured their memory, and a full core |

These findings have no case yet:

- In the simulator's seed 8130046, after much damage to files, `status` warned of nothing while a result had one copy.
- Sound fits to noisy bipolar signals can fail their verdict for a missing T wave.
- A title's unit is ignored if it is no known spelling, such as `mikrovolt`.
- A new node at a late keeper's address counts as that keeper's empty disk. On the model of etcd, a restart then loses records if another keeper lagged and the third has an old disk.
- Sparse points can hide a flattened patch of durations. With 400 electrodes, a fix cut its wrongly trusted cells only from 42 to 22.
- Side-by-side beats whose record exceeds 2 MiB start again on fewer threads.
- On 16 machines, the gradients of `bench/users_clock.py` take longer than with 0.3.0. The cause is not known.
- Jobs in pairs were no faster than one at a time on 16 machines.

`journal/leads-*.md` lists suspicions that nobody has settled.

## The long cases before 0.6.0
- remnants-8's case now holds: the verdict names the weak site, and nothing has trust. Nobody set out to cure it, and we did not find which change did, nor try other such sheets.
- `fits/one_trace_makes_all_regions_trusted` trusts no false region, but also wants some region's trust over 0.4. The rivals of the anisotropy halve that trust, as they did at 8b3b0c45. We left the case as it is, and listed it as rivals-1.
