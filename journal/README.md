# The journal

Each file records one design decision: the problem, the options that were tried with their numbers, and what failed.
A file tells of the code as it was then; [the manual](../README.md#the-manual) tells of today's. [`bugs/`](bugs) has a file for each fixed bug.

## The kernels

- [Pencils: a layout in which empty space costs nothing](kernel-layout.md)
- [Rows: a kernel that steps only the band](row-kernel.md)
- [The kernel's loops have little left to give](kernel-loops.md)
- [The kernel is bound by the lines that it reads](kernel-traffic.md)
- [AVX2: three short loops](kernel-avx2.md)
- [Fewer instructions gave the kernel a tenth at most](kernel-instructions.md)
- [What work the kernel can lose](kernel-work.md)
- [A lean kernel: less to hold, and no faster](lean-kernel.md)
- [The kernel on a full machine: a tenth from the caches, and nothing from the loops](kernel-fetches.md)
- [Running parities: exact checks for flipped bits](parities.md)
- [The stepper in three parts](stepper-parts.md)
- [One Observable for each kind of output](observables.md)
- [Derivatives of a cell model: duals whose type lists their inputs](cell-model-derivatives.md)
- [Several threads on one block](shared-blocks.md)
- [Slabs: threads that share a block without following each other](slabs.md)
- [Stages that any thread takes, and more blocks under a mask](stages-as-tasks.md)
- [A race that changed the gradient, and why no test saw it](fold-race.md)
- [Three times Devito on one machine: not reached](single-machine-speed.md)
- [Four gaps against dd6227b that stayed open](cardiac-gaps.md)
- [Ten Tusscher: fewer exponentials and divisions](ten-tusscher-speed.md)
- [Ten Tusscher: a table that is exact to near rounding](voltage-tables.md)
- [The stencil kernel](stencil-kernel.md)
- [The acoustic gradient against Devito](acoustic-speed.md)
- [The acoustic gradient, tuned again](acoustic-retuning.md)
- [A plain adjoint first, and a wide one only where the terms cancel](plain-adjoint.md)
- [Awkward jobs: wide adjoints, receivers, thin slabs and dear cells](awkward-jobs.md)
- [The program's heap is tcmalloc](heap.md)

## Models and numerics

- [Which tiles sleep](sleeping-tiles.md)
- [When a gradient is run again densely](dense-reruns.md)
- [The width of the band](band-width.md)
- [A fit computes only what it needs](tolerance.md)
- [A fit's work on the job's own grid](fine-runs.md)
- [Where a fit's time and memory go](fit-profile.md)
- [Where a large fit's time goes, and what was won](fit-speed.md)
- [Nodal quadrature: more accuracy from a cell](quadrature.md)
- [The step of a job that gives only a duration](default-step.md)
- [Steps, sources and gains for stencil models](stencil-accuracy.md)
- [Losses on traces](traces.md)
- [ECGs and electrograms](signals.md)
- [Frames are written as they are made](movies.md)
- [Repolarisation is a second crossing](repolarisation.md)
- [Velocities in m/s](velocities.md)
- [Models as plug-ins](plug-ins.md)
- [`verify` looks for a jump first, and only then takes a wide difference](jumping-rates.md)
- [CellML files become plug-ins through a graph of terms](cellml.md)
- [Gradients that ran twice for no reason](needless-reruns.md)
- [The band keeps the dense run's bits](equal-bits.md)
- [Fewer cells for hearts far from a fit, and for signals](fewer-cells.md)
- [The core of the band, for the reverse pass](band-core.md)
- [Why one full-size seed ran twice](kinks-in-large-runs.md)
- [The band measures what it loses](measured-band.md)

## Ghosts, checkpoints and saves

- [The ledger is checked parcel by parcel](ledger.md)
- [Ghost depth, predicted ghosts, and the cache](ghost-bytes.md)
- [Rounding, for fewer bytes](rounding.md)
- [Small blocks: cheap to pass on, dear to fetch](small-blocks.md)
- [What the machines wait for](overlap.md)
- [What lies between two rounds](rounds.md)
- [Relaying edges and corners](relaying.md)
- [The order of a node's tasks does not matter](task-order.md)
- [Fewer packets](packets.md)
- [Cores that stay awake](awake-cores.md)
- [The recomputation is work for idle time](recomputing-while-waiting.md)
- [The checkpoint schedule](checkpoint-schedule.md)
- [What a save weighs, and planning for it](save-bytes.md)
- [Saves that write only what has changed](saving-changes.md)
- [Rarer saves, where they are dear](rarer-saves.md)
- [One pool for a node's tapes, planned by the band](tape-pool.md)
- [Every recovery is a new epoch, and no saved item's name is used twice](epochs-and-saves.md)
- [The process's own memory comes out of the spare part of the limit](memory-overhead.md)
- [Beats side by side](beats-side-by-side.md)
- [A saved step is never given up for room](saved-step-and-room.md)
- [Each save checks all that it rests on](saves-check-their-ground.md)
- [One planner of checkpoints](one-checkpoint-planner.md)
- [Plans that count what is in use](true-plans.md)
- [Segments as long as each moment's memory allows](tapered-segments.md)
- [A plan for each evaluation, by the tiles that woke](plans-by-evaluation.md)

## Recovery

- [One way to recover, and saves that hold the whole schedule](one-recovery.md)
- [Only the lost blocks replay, and a stalled node races them](local-recovery.md)
- [A new epoch is cheap once saves are close and the heir is ready](quick-epoch.md)
- [Cheap failures: a quick restart, and a recovery that stayed dear](cheap-failures.md)
- [After a crash in reverse, memory goes to the tape](recovery-schedule.md)
- [Rolling everything back can stand still, and saves are what slows a weak network](fault-costs.md)
- [Saves cost network bytes, and repeated deaths found three faults](fault-table.md)
- [A job waits for a saved step's holders before it falls back](unreachable-saves.md)
- [A hung computation costs a thread and an epoch](hung-computations.md)
- [After a failed check: what to trust, and whom to blame](failed-checks.md)
- [Resting vectors are checked after they are used](resting-vectors.md)
- [Flips in the guarded arrays prove little, so we flipped bits anywhere](flip-campaign.md)
- [Flips in real nodes, and four gaps that they and a reading showed](flips-in-real-nodes.md)
- [Flips in values that are on their way](flips-in-transit.md)
- [A fitted predictor needs a shorter past](fitted-predictor.md)
- [Packing one tile at a time](packing.md)
- [The hash of messages, the ledger and recomputed states](tally-hash.md)
- [A machine that answers but can't work must find that out itself](sick-machines.md)
- [Neighbours judge a link, and a node judges its own disk](slow-machines.md)
- [An error is not a loss](errors-and-loss.md)
- [An archive is a backup of saves, and not a third place for them](archive.md)
- [A cluster's archive is its jobs' archives, with their records inside](cluster-archive.md)
- [A bucket is a second store under the same archive](buckets.md)
- [A fleet turns over by introductions, and by reusing slots](turnover.md)
- [Zones spread copies and seats, and a notice is a drain that keeps its copies](zones.md)
- [On Slurm, one srun and its pipes make a temporary cluster](slurm.md)
- [A plain `run` keeps a fit's iterations](kept-progress.md)
- [Six leads on last copies](last-copies.md)
- [Who holds a saved piece](vouchers.md)

## The cluster

- [The leader writes behind its memory, and every answer waits for a write](leader.md)
- [Heartbeats go through a tree, and the leader probes before it blames](heartbeats.md)
- [A calm cluster of a thousand](calm-cluster.md)
- [What grows with the cluster in a wide job](wide-jobs.md)
- [Where the time goes in the full run, and its limit](where-the-time-goes.md)
- [Five hundred real machines, and a thousand](thousand-machines.md)
- [An idle machine shows that its host will rob it, but its trials don't](stolen-time.md)
- [A greedy deal finds the amounts, and bisection deals them again](placement.md)
- [A first job is placed by trials of speed and samples of tissue](first-job.md)
- [Placement has little left to give, so it must chiefly know the speeds, and keep still](uneven-machines.md)
- [A job moves once staying has lost it what a move costs](moves.md)
- [A move is prepared while the job runs, and is still a new epoch](planned-moves.md)
- [A user below their share starts at once, on shared nodes](sharing.md)
- [Large jobs run in pairs](jobs-in-pairs.md)
- [A large job gets few machines of its own, and gives them up at a save](units.md)
- [What a unit's machines wait for](between-nodes.md)
- [One TLS connection for each pair, with fragments that take turns](transport.md)
- [Nodes issue their own certificates](credentials.md)
- [Where a piece's copies go](store-placement.md)
- [Moving pieces between nodes](store-transfers.md)
- [No piece or job is taken for another](piece-identity.md)
- [No etcd member ever restarts](records-guard.md)
- [Records replace others only if they have their saves](records-saves.md)
- [The records: old etcd, long fits and damage](records-size-and-damage.md)
- [What `restore` and `accept-loss` keep](repair-commands.md)
- [Ids after the records are set back](setbacks.md)
- [A job is settled once](settled-jobs.md)
- [An earlier release's unfinished jobs are upgraded by the leader](upgrading-jobs.md)
- [Job ids from the clock](ids-from-the-clock.md)
- [Slurm's variables may be another job's](inherited-slurm-variables.md)
- [A seat names its machine](seats-and-machines.md)
- [Moves that cost no work, and saves on full disks](departures.md)

## Fits

- [The optimiser](optimiser.md)
- [A fit's default objective, and its minimisation](default-objective.md)
- [The regulariser and its default weight](regulariser-weight.md)
- [A fit's steps on a coarse grid](coarse-fits.md)
- [A coarse gradient on a cluster](coarse-on-a-cluster.md)
- [The whole fit on real machines](fit-at-full-size.md)
- [Less work on the coarse grid](coarse-steps.md)
- [Wrong annotations, and when a fit has converged](screening.md)
- [Which way to move a guess that is too slow](slow-guess.md)
- [Fitting the pacing sites](fitted-sources.md)
- [What a job takes from an earlier fit](taking-a-fit.md)
- [Fitting the fibres](fibres.md)
- [A fit is a list of saved phases](fit-phases.md)
- [A fit's trust](trust.md)
- [Trust counts what the other fields could explain](marginal-trust.md)
- [A recording lends trust only where it sees](earned-trust.md)
- [Distant electrodes lend no nearness](faint-nearness.md)
- [The weight of a fit to traces](trace-weight.md)
- [No step loses a front](keeping-the-front.md)
- [Advice that helps, and what `smoothness` means](advice.md)
- [Error bars](error-bars.md)
- [Intervals on a prediction](intervals.md)
- [Noise that neighbouring points share](correlated-noise.md)
- [A predicted map of the recorded beat](predicted-map.md)
- [Fits of repolarisation: a recording moves only what it can show](fits-of-repolarisation.md)
- [The clock and the sign of recorded signals](signal-offset.md)
- [Rival explanations: fits that were wrong and yet trusted](rival-explanations.md)
- [The simulation passes through the recorder's filter](recorders-filter.md)
- [Sites from an ECG: many searches on travel times, and their mean](sites-from-an-ecg.md)
- [A window is fitted, where few points lie at the edge](window-trial.md)
- [One beat can't rule an anisotropy out](anisotropy-standing.md)
- [Judging a fit by patch](patches.md)
- [Continued fits and trials that do not end](continued-fits-and-trials.md)

## Files, the command and Python

- [One strided view for every format](array-files.md)
- [The client streams a result, and prepares a job in half the time](streamed-results.md)
- [One reader of arrays and tables](one-reader.md)
- [Read a table only where it has one meaning](tables.md)
- [Labels, coordinates and flags are used or refused](labels-rule.md)
- [Images are sampled by the nearest voxel](resampling.md)
- [Meshes in, and results back on them](meshes.md)
- [A heart from a segmentation](hearts.md)
- [The median beat of an exported ECG](median-beats.md)
- [Exchanged electrodes](exchanged-electrodes.md)
- [Doubts of cardiac jobs](doubts.md)
- [The time that `check` estimates](estimates.md)
- [A report that a cardiologist reads](report.md)
- [Check first, then ask, then upload](client-upload.md)
- [Small pieces share their calls and syncs](small-pieces.md)
- [The user's own clock: sending during the check, and fetching less](users-clock.md)
- [How long a client waits for a node](client-waiting.md)
- [The Python binding](python-binding.md)
- [A researcher's own loop](python-loops.md)
- [The job describes an input that adhex does not understand](described-inputs.md)
- [What a job inherits from a fit, a mesh or an image](inherited-meanings.md)
- [Which job it is, across releases](which-job.md)

## Runs of the main job

- [A timeline that is always on](timeline.md)
- [The main job against 0.3.0, as changes arrive](main-job-runs.md)
- [Sixteen real machines, against 0.3.0](sixteen-machines.md)
- [16 and 128 real machines, against 0.3.0](sixteen-and-128.md)
- [The final runs of 0.4.0 on machines of 4 cores](final-runs.md)
- [What sixteen machines still wait for](rounds-again.md)
- [The baseline](baseline.md)
- [Inputs for the Larchmont run and its stand-ins](larchmont-inputs.md)
- [The Larchmont run against its budget](larchmont-budget.md)
- [The banded run on real machines: where its time goes](banded-larchmont.md)
- [Runs before release 0.2.0](earlier-runs.md)
- [Figures of fits and of accuracy before 0.6.0](earlier-fits.md)

## Building and checking

- [The first build's time](build-time.md)
- [A quick loop for edits](quick-loop.md)
- [What the checks run, and what running them whole found](checks.md)
- [Tests that were loosened, and whether that was right](weakened-tests.md)
- [The simulator, and what it found](simulator.md)
- [Random jobs against the manual's equations](random-combinations.md)
- [An independent check of the promises](independent-check.md)
- [What was run against the fixes of 0.2.0's bugs](checks-of-the-fixes.md)
- [The new machinery under faults together](faults-together.md)
- [What we assumed of etcd, the formats and the libraries](assumptions.md)
- [Folders, names and the size of the control plane](folders.md)
- [A manual of 15 pages](short-manual.md)
- [The manual of 0.5.0: its promises and its length](manual-and-promises.md)
- [Cases for the findings that had none](last-findings.md)
- [Details that left the manual](inner-workings.md)
- [A manual that a newcomer can follow](plain-manual.md)
- [Rules and rare cases that left the manual in 0.6.0](rules-and-rare-cases.md)
- [What the fixes since 0.4.0 cost](cost-of-fixes.md)
- [The checks of release 0.6.0](release-checks.md)
- [Quicker checks](quicker-checks.md)

## Suspicions that nobody has settled

- [Leads on fits, models and numerics](leads-answers.md)
- [Leads on the readers, the Python package and the client](leads-clients.md)
- [Leads on the cluster, and what became of them](leads-cluster.md)
- [Leads on copies, disks and saves](leads-copies.md)
- [Leads on the keepers and the records](leads-records.md)
- [Leads on saves](leads-saves.md)
- [Leads from testing 0.4.0 and its fixes](leads-fixes.md)
- [Leads from testing later fixes](leads-later-fixes.md)
- [Leads from testing 0.5.0](leads-release.md)
- [The known issues of 0.5.0, and what had been tried](known-issues-history.md)
