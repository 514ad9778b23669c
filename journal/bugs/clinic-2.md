# clinic-2: an ECG that began 10 ms before the beat made a false scar around the found site

**Found** by a model working as a tester.

**How it showed.** A beat had times, signals and no stimulus. Its found site stayed at 0 ms, and slow tissue supplied the delay: 158 healthy cells got under half their conductivity, trusted and "Converged".

**Cause.** A lone site's start was held, since a fitted offset says the same. But the offset shifts only times, and no waveform.

**Fix.** A site that may move also has its start fitted, if its beat has recorded signals or traces (`setup/sites/fit_sources`). That holds for given sites too.

The table has the RMS error of the field's logarithm on the case's sheet, after up to 60 iterations. A star marks a fit that failed a check of its residuals.

| the signals begin early by | found site | given site | given site, no times |
|---|---|---|---|
| 0 ms, in 0.4.0 | 0.087 | 0.087 | 0.130 |
| 0 ms | 0.086 | 0.087 | 0.129 |
| 5 ms | 0.087 | 0.088 | 0.118 |
| 25 ms | 0.091 | 0.090 | 0.573* |
| 60 ms | 0.110* | 0.108* | 1.164* |

Seeds 0 to 3 of `bench/fit_signals.py`, unipolar and bipolar, keep their overlap and their error to 0.01.

**Test.** `test_signals_that_begin_before_the_beat_delay_its_site_and_not_its_front`, and `signals/ecg_lead_in_makes_a_scar`.

**Cost.** Such fits have other bits, and one more unknown for each beat.

**Left.** The search is local, and does not find the long delays above.
