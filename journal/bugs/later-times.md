# Recorded repolarisation was read with less care than activation times

A model that had written none of this code tested repolarisation, snapshots and states as a user would.

## What held

- Its own JAX form, written from the mathematics alone, agreed with 24 random jobs: the 12 whose largest error was printed were within 8e-14, and the others within 1e-9, apart from a gradient whose true value is 0. They had masks, up to three beats, weights, electrodes and fitted offsets.
- Continued runs had the whole run's bits in all three cell models, and chained gradients agreed to 3e-15.
- A job with 158 frames kept every file's bytes through six killed nodes (two came back with empty disks), a power cut, a rerun, and four endings of a run with an archive.
- Five more CellML models were compiled. Each passed `verify`, and fell through -60 mV close to LSODA on the file's own equations: Noble 1962 within 0.16 ms, Beeler-Reuter 0.04, Noble 1991 (in seconds) 0.08, Paci (in volts) 0.03, and ten Tusscher 2006 0.02.

The guess had been that faults would lie in the arithmetic or in recovery. All lay where a new key met an older feature.

## What did not

| input | what happened | cause |
|---|---|---|
| `observed_apd = "points.csv:unit=cm"`, `:unit=s`, a DataFrame's unit, a last number that was cut off | They were passed over, with exit code 0 | A table is read once for each kind of time. What was applied afterwards reached only the first reading. `in_each_reading` now applies it to all |
| 0 or -1 for "no time", or seconds, in `observed_repolarisation` | A fit ended with `tau_close` at 6.5 or 5.1 ms, for a true 15 | The doubts stood down for a fitted offset, which is a fit's default. They now judge the times against each other, and against the activation times |
| columns `time, rt` given as durations; one table without a header given to two keys | Activation times were taken as durations | The column `time` was the fallback, whatever stood beside it |
| `continue_from` with an initial state and no stimulus | It was refused | That path had its own check for a stimulus |
| a first run of 3 ms that hands over its state | It was doubted as `no-capture` | No front had had time to leave |
| a second `models import`, with `ADHEX_MODELS` set | It would have been refused after the build, and have overwritten an edited source | Only `models build` skipped the installed plug-ins |

Doubting every whole number that stands apart, as for activation times, was not taken: a planted map of durations is often just 200 and 250.
