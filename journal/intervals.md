# Intervals on a prediction

## The problem
A fit gave no interval on what it predicts. Its error bars did not serve: a run of their low and high fields gave a band of 6.8 ms, where the error was 0.5.
And an isotropic fit of a 2:1 sheet said "Converged", and missed a new site by 9 ms RMS.

## What a sample is
| option | what happened |
|---|---|
| the error bars' members as they were: the fit plus a member's error | Not built. They refit recordings made from the fit, so the true residuals are gone, and with them all that crossing beats say of an anisotropy |
| a refit from a perturbed guess (randomised maximum likelihood) | Not built. Only "scale" is regularised about its guess. Any other field would have the perturbation smoothed away |
| plant detail, add its effect and noise to the true recordings, refit, and take the detail off again | Chosen. In the linear case it is the second, it needs nothing of the regulariser, and it is the error bars' own phase with the residuals left in |

A sample is stored as its changes to the fit, and its anisotropy as seven numbers. Whole tissues would take five fields each in place of one, and would not serve on another grid or with velocities that are converted anew.

## The anisotropy
Fitting a uniform tensor in each search would need gradients by the fibres in the whole job. Drawing it blindly would give every isotropic job intervals of 20 ms, as an ECG's are.
So each member takes the anisotropy that the last one's field and residuals suggest (`fit/skews.cpp`), by the sums that the verdict's rivals already make.
I expected that chain to be the weak part. It finds the true tensor within three or four members: on seeds 0 to 19 the samples' mean was 0.3 to 2 ms off where the fit was 2 to 8 ms off. That is why a prediction also writes the mean.

## Tuning
All of it was on seeds 0 to 19 of `bench/fit_intervals.py times`, and on 0 to 11 of the other kinds. Single sheets are named, since whole sets took minutes.

| change | what it gained by itself |
|---|---|
| the first version | 0.88 held. The worst sheets, 6 and 7, were scars with 30 to 50 exact points: 0.53 and 0.52 |
| a draw from the flatness's own likelihood, and balanced draws | 0.78 and 0.80 on those two. The true field can follow the bearings by chance, and does so alike in all members, so their scatter does not show it. The two came together |
| balanced draws (Walsh functions) | The 16 random draws were the same in every job, and one factor's deviation was 0.17 where 0.25 was meant |
| room round the fit's own time | Sheet 9 held 0.63 with intervals 30 times its error: all samples lay to one side, and the truth just beyond the fit. With a quarter of the half width it held 0.99 |
| a flatness that counts 50 slopes and not 20 | worse: 0.69 and 0.72 on sheets 6 and 7 |
| the fit's own noise in the members' weight | nothing measurable. It stays, since a member would otherwise be smoother than the fit for no cause |
| detail 4.5 times the fitted field's, and a doubt of 0.1 for given fibres | 0.95 held, but known fibres had 7 times the error. 3.5 and 0.07 gave 0.93 and 5.1 |
| at most 40 iterations for a member | An ECG's sheet took about 70 s, and had not ended in 150 s with 200 |
| half of the samples back towards the guess, where little is explained | `lost-ecg`, seeds 1 and 2: from 0.02 and 0.87 to 0.07 and 0.96. |
| an ECG counts as unexplained at 15%, and not 30% | seed 1 of those: from 0.07 to 0.99 |

[The manual](../docs/performance.md#intervals) has the figures on fresh seeds.

## What failed, and what is left
- A resumed fit with a coarse grid drew other samples. The coarse blocks of the trust's probes outlived their phase, and had the job's own fibres. `phases_test.cpp` found it.
- An ECG whose site is pinned 6 mm off gets a badly distorted field, and so does every member. Only the pattern in its residuals saves the intervals. A wrong site that the field explained fully would not be covered.
- Wrongly given fibres held 0.77 on four tuning sheets, and 0.40 on one with 50 points that said "Converged". Crossing beats held 0.94 on six.
- Fits of both conductivities and the fibres held 0.98 on four tuning sheets, at 8 times the error, since their trust is low everywhere. Their twist was then cut by a third, and not measured again.
- Given fibres vary only by one uniform tensor. A rule's fibres are wrong locally too.
- The members run one after another, since each takes its anisotropy from the last. They could start from the fitted field, which should save half of their iterations.
- A fit's step allows for its samples' anisotropy. Scaling each sample down to the fit's own step would have pressed it against tight bounds.

## A prior that does not shrink with the recordings
The first samples held 40% of one sheet's times with wrong fibres, and 57% with a scar and an ECG. One sheet says little, since its errors go together. So a model first asked what exact intervals would show. It took each of 16 samples as the truth, and made the interval of the other 15, in six sheets of `times`. They held 0.92. But only 39% of those truths lay between 80 and 97%, 16% lay under 80%, 2% under 60%, and 17% had intervals over five times their error. So no method can meet the target in every sheet, and a *kind* of sheet is what must be judged.

The kinds were too narrow: `misled` held 0.75 (8 sheets), `few` 0.66 (16), and `bent` 0.73 (7). There were five causes.

| cause | cure |
|---|---|
| The detail was 3.5 times the fitted field's, plus a part that fell with the trust. A fit to few points is flat, and two points can give a trust of 0.9. So less data gave a narrower prior | It has a floor of 0.2, whatever the trust, and twice the fitted field's |
| The detail had no level and nothing broader than a third of the radius. A slow half, or a trend, moves times the most | A level and a broad field of 0.2 each. Dense recordings take those off again |
| Few points are fitted exactly, so their members had no noise | The noise goes towards 1 ms as the free points run out |
| With few points, any anisotropy leaves a flat field and no residual. So each member kept the last one's, and the chain only crept | What a search shows counts half at 15 free points |
| Given fibres were doubted by 0.07, which is 6 degrees | See the second table |

These went in together, since a set of sheets took minutes, so their single gains are not known. With a doubt of 0.17 and 12 iterations, the three kinds held 0.87, 0.90 and 0.84.

That looked like enough, and was luck: 20 fresh sheets of `misled` (3100 to 3138) held 0.68. Against the planted anisotropy, the samples' own were off by 2.3 of their deviations, and had gone only half of the way. A search shows only part of its error, while the prior pulls each member back in full. Those seeds then served for tuning.

| doubt of given fibres | step | draw from the likelihood | held | width, ms | off by, in deviations |
|---|---|---|---|---|---|
| 0.17 | 1 | 0.8 | 0.68 | 4.8 | 2.4 |
| 0.27 | 1 | 0.8 | 0.71 | 5.3 | 2.2 |
| 0.27 | 1.6 | 0.8 | 0.78 | 6.1 | 1.9 |
| 0.27 | 1.3 | 1.5 | 0.84 | 6.7 | 1.4 |

The last was taken, with a draw of 1.7. Counting the likelihood at 0.4 lost (0.83 for 0.86 on seeds 0 to 38), since it also pulls the samples back to the given fibres.
No scars are planted. A sample is the fit *less* its detail, so a planted scar would become a fast patch, and an interval takes only the samples' variance anyway.

[The manual](../docs/performance.md#intervals) has the fresh seeds. Besides those, `scar-ecg` (odd ones from 4501 to 4519) held 0.995, `bent` (4301 to 4319) 0.97, `crossing` (4800 to 4807) 0.99, `cut` (4700 to 4709) 0.92, and `fibres` (4950 to 4953) 0.86. The two sheets that began this now hold 0.69 and 0.93. The tutorial's heart, with 30 iterations, went from 0.67 to 0.99. On the manual's 20 sheets of `misled`, the old samples held 0.72. Only `cut` and the manual's three kinds with an ECG were run again after the last change below.

**The price** is paid where the given fibres are exact. Their intervals were 3.2 ms wide, and are now 5.5 ms, for an error of 0.5. From an ECG they were 3.3 ms, and are 10 to 16. That width is needed if the fibres are wrong (`misled-ecg`), and a user can't know which it is. Crossing beats and near electrograms could tell, but their intervals stay 16 to 40 times the error. Fitting the uniform tensor in each member would cure that, and replace the chain.

An unexplained fit's samples then had their level twice, and the tutorial's short fit gave 16.5 ms. Half of the detail again, and not all, gave 16.0. A level of 0.2 for 0.3 gave 14.6.

## Cheaper samples
| a member's search | `misled`, seeds 0 to 14: held, million cell-steps with the fit's own |
|---|---|
| 40 iterations from the first guess, with the old prior | 0.75, 2,230 |
| 12 from the first guess | 0.87, 955 |
| **8 from the fitted tissue** | 0.90, 757 |

A short search from the fitted tissue errs on the safe side, since it takes too little of the detail off. From an ECG, 16 iterations gave intervals only 5% narrower than 8. A fit to signals has 200 iterations by default, and its members now have 12. With 33 they held the same, and the whole fit took a third more cell-steps. A stage of smoothing gained nothing, even for near electrograms. A short search's residuals have a pattern, which counted as unexplained, and made an ECG's intervals a third wider. So the lesser of the member's and the fit's now counts.
The tutorial's heart took 4,100 million cell-steps in place of 12,100, in one run of each. Its time was not measured on a quiet machine.
