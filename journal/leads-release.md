# Leads from testing 0.5.0

Models that worked as testers had no time to settle these. Most were seen once, or only read in the code.

## Fits

- Electrograms that are sampled every 8 ms gave tissue 25% off, at a trust of 0.93 and "Converged".
- Fits that stop with "A stimulus may be too weak" kept their trust, while up to 83% of cells were off by a factor of 1.4. A fit with a weak site that was stopped early did likewise.
- Two sound fits to images of repolarisation on a disc failed the check of patterns.
- Error bars of `tau_close` covered 75% from an ECG, and 53% of a mild patch, where they covered 91% before [desks-1](bugs/desks-1.md) was fixed.
- With 12 to 25 electrodes and a dense map of durations, that fix leaves `tau_close` up to 1.7 times further off.
- Electrodes about 10 mm from a sheet of 8 mm lend a trust of 0.76 to a scar that is 1.5 times off.
- Sound fits to bipolar signals with 5% of noise failed [the check of the T wave](bugs/dials-1.md), which also ignores `signal_smoothing`.
- Two images of one beat hold out different pixels.

## Clusters

- The simulator's seed 8130046, at 8d660e86, fails with "nothing was warned of", while a piece of a result is on one machine. It has 61 faults, most of them damaged files. It was not traced.
- The rebalancer moves one job each half second, also on notice. So about 60 jobs would outlast a notice of 30 s.
- A leader that loses its seat in a planned hand-over keeps its lease. That once cost 7 s.
- `Client::end` takes a stranded job's `refused` as final, so Ctrl-C of `run --cluster` may leave it on the cluster.
- A resumed job gets no check of the disks, so it may fill the survivors after a loss.
- A job that waits for disks after `forget` holds its queue, while one that waits for memory lets later jobs start. An upgraded job may still be refused 30 s after `forget`.
- Two listed nodes swapped addresses, and one lost its disk. Started without `--name`, it took the other's name, and the cluster said that too much was lost.
- With full disks, stuttering keepers and a cut link, a shown step once stood still for 35 s with no note.
- If the probe of a keeper's disk fails with an error, a leader of etcd that gets nothing confirmed is never given up.
- If one commit takes over 2 s in every three limits of silence, a job may stay on a stuck node.
- A new leader leaves no stuck node for three `silence_seconds`.
- With packets of over 600 bytes dropped between etcd's leader and the others, `result` failed in one run of twenty.

## Not tried

- A real cluster of 128 nodes or more, and systemd itself.
- Refused and `verify` jobs across an upgrade.
- `ten-tusscher` fits to T waves.

## New seeds

These ran on commits from aa133d33 to 8d660e86, on an overloaded machine, and were stopped before their end.

| what | outcome |
|---|---|
| the simulator, about 5,200 seeds from 8000000 and 8100000 | Ten failed by [a mistake of the audit](bugs/reruns-5.md). 8002232 and 8130046 are not traced |
| `tests/combinations`, about 490 jobs from seed 41000 | All passed |
| `tests/band`, about 500 jobs from seed 4100 | Every result that was looked at kept its bound. Seven random hearts failed the test since a sum of times ran again densely for no reason that it knows: 4133 with each model, and 4109, 4110, 4127 and 4141 with `ten-tusscher`. That costs time alone. One failure of a first run was not identified, and is probably among these |
