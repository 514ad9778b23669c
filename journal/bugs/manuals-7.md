# manuals-7: an ECG that began after the stimulus made all tissue too fast

**Found** by a model working as a tester.

**How it showed.** An ECG was cut 4 ms after the stimulus. A true scale of 1 came out as 1.46, "Converged".

**Cause.** The site's start rested on its lower bound of 0, and the fields and the gain made up the rest. No check looked at that. A sound fit's true start is on the same bound.

**Fix.** A lone given site of a beat with recorded waveforms may start 1 ms before the run, whose first step takes that charge (`setup/sites/fit_sources`). Noise leaves a true start of 0 well above this bound, so a start that ends on it fails the verdict (`driver/program_ending`).

The table is of the case's sheet, with two seeds and up to 100 iterations.

| the ECG is late by | scale before | scale now | start now |
|---|---|---|---|
| 0 ms | 0.98, 0.99 | 0.98, 0.99 | 0.06, 0.17 |
| 1 ms | 1.08 | 0.99 | -1, -0.996 |
| 2 ms | 1.19 | 1.09 | -1 |
| 4 ms | 1.46 | 1.32 | -1 |

**Not chosen.** The first sample's residual was only twice the noise at 4 ms, and showed nothing at 1 ms. The slope at the bound can't be told from noise without the curvature along the fields, which takes a second search.

**Test.** `test_signals_that_begin_after_the_stimulus_fail_the_verdict`, and `manuals/ecg_cut_at_its_onset_speeds_up_the_tissue`.

**Cost.** Such fits have other bits, and may report a start a little below 0. One whose recordings leave the start uncertain by 1 ms may fail its verdict by chance.

**Left.** Beyond 1 ms the field is still too fast, and keeps its trust, until the user pads the recording. Nothing has changed for beats with several sites, for found, pinned or entering ones, for stimuli under 2 ms, or for those whose charge of 1 ms is over twice the way from rest to the threshold. Their loss would lose its slope, or one step could blow up.
