# truth-17: a prediction's 90% interval held 42% of the times

**Found** by a model working as a tester.

**How it showed.** A graded sheet's given fibres were 43 degrees off. After a fit that said "Converged", intervals of 5.4 ms went with an error of 6.2 ms.

**Cause.** Each sample takes its anisotropy from the flatness of the last one's field. The true trend followed the bearings, and did so in every member alike. So the samples agreed on an anisotropy that was 2.8 of their deviations from the true one.

**Fix.** If the fit has not ruled other anisotropies out, is only a first look, or has under 15 free points, the doubt of the given tensor is 0.4 for 0.27, and the draw from the likelihood 2.3 for 1.7. Other fits keep their bits. Every one of the 32 sheets with wrong fibres below was of the first kind.

The sheets are `bench/fit_intervals.py misled`: 16 even seeds from 5000, and 16 from 5100 with the fibres 29 to 90 degrees off. Each entry has the times held on average and in the worst sheet, and the width in ms.

| | the case | up to 46 degrees | up to 90 degrees | width with true fibres, 4 sheets |
|---|---|---|---|---|
| before | 0.43 | 0.91, 0.58; 8.5 | 0.79, 0.17; 11.9 | 5.6 |
| a prior that is centred nearer to isotropy | 0.51 | 0.92, 0.64; 8.6 | | 6.3 |
| a quarter of the samples ignore the field, as the tester proposed (two forms) | 0.99 | 0.97, 0.76; 13.5 | 0.88, 0.30; 15.0 | 11.1 |
| a draw of 2.6 or 2.7 | 0.81 | 0.95, 0.75; 11.5 | 0.94, 0.81; 15.7 | 8.1 |
| a doubt of 0.4, and a draw of 2.2 or 2.3 (taken) | 0.74 or 0.91 | 0.96, 0.80; 12.4 | 0.93, 0.77; 16.2 | 7.5 |

The wider draw alone held as much, but a fit to 86 points then had intervals nearly half as wide as a fit to one.

On the manual's seeds, which served for no tuning, `misled` went from 0.89 (worst 0.43) at 6.9 ms to 0.96 (0.65) at 9.9, and `times` from 0.92 (0.52) at 6.8 to 0.96 (0.70) at 8.6.

**Tests.** `test_an_interval_holds_the_times_though_graded_tissue_hides_wrong_fibres`, and the case `prediction_holds_under_half`.

**Cost.** Those fits' intervals are about 1.4 times as wide, also if their fibres are right. The cell-steps grow by under 1%. The 90% is still a mean over hearts.

The fit of the ECG's tutorial is of that kind: it has four iterations, and one ECG rules out no anisotropy. Its intervals are 15.4 ms wide, against 12.9 without this fix and 14.6 in 0.6.0, so its test's limit went from 15 to 16. Sparing such fits would be wrong, since `misled-ecg`'s worst heart held 0.36 of its times with the narrower samples, and holds 0.99.
