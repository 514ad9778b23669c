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
