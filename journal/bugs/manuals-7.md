# manuals-7: an ECG that began after the stimulus made all tissue too fast

**Found** by a model working as a tester.

**How it showed.** An ECG was cut 4 ms after the stimulus. A true scale of 1 came out as 1.46, "Converged".

**Cause.** The site's start rested on its lower bound of 0, and the fields and the gain made up the rest. No check looked at that. A sound fit's true start is on the same bound.

**A failed attempt.** A lone given site of a beat with recorded waveforms may start 1 ms before the run, whose first step takes that charge (`setup/sites/fit_sources`). Noise leaves a true start of 0 well above this bound, so a start that ends on it fails the verdict (`driver/program_ending`).

The table is of the case's sheet, with two seeds and up to 100 iterations.

| the ECG is late by | scale before | scale with it | start with it |
|---|---|---|---|
| 0 ms | 0.98, 0.99 | 0.98, 0.99 | 0.06, 0.17 |
| 1 ms | 1.08 | 0.99 | -1, -0.996 |
| 2 ms | 1.19 | 1.09 | -1 |
| 4 ms | 1.46 | 1.32 | -1 |

**Not chosen.** The first sample's residual was only twice the noise at 4 ms, and showed nothing at 1 ms. The slope at the bound can't be told from noise without the curvature along the fields, which takes a second search.

**Why it was undone.** It caused [tines-3](tines-3.md): sound fits to an ECG drifted to the new bound, got a worse field, and failed their verdict. And it did not reach two sites, a pinned one, a pulse of 1 ms or a strong one, which a tester reported as tines-1.

**Fix.** The bound stays at 0. A second search fits the recording's offset, and must lower the misfit by more than noise could: see [the clock of recorded signals](../signal-offset.md).

**Test.** `signals/ecg_cut_at_its_onset_speeds_up_the_tissue` and `signals/late_ecg_with_two_sites_or_a_short_pulse_converges`, and `tests/signals/test_lead_fits.py`.
