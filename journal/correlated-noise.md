# Noise that neighbouring points share

## The problem
The regulariser's weight is about the pull of pure noise, and goes as `1 / sqrt(count)`. Noise that neighbours share pulls as fewer points would, so it dug false scars.
Only 7 of 10 `correlated` sheets of `bench/fit_truth.py --seed 7000` held, though no wrong one said "Converged".

## The options
| option | what happened |
|---|---|
| renew the count at each iteration, as the noise is | Not built. A scar that is not yet fitted also leaves a pattern, and a higher weight would keep it out for good |
| fit, and then fit again with a higher weight | A prototype in Python held 9 of 10, for more than twice the gradients on the optical map |
| the redundancy from a fitted Matern covariance | In that prototype it reached 1,372, and lost a scar |
| recount within one search, once it has all but ended | Chosen. It adds one number to the search's state, and no phase |

The search recounts when it converges, or when five iterations gain under 2% of the loss. It takes the correlation `c` that the screening already measures, less what chance gives, and divides the count by `1 + 5 c / (1 - c)`.
On a grid with a Gaussian correlation that is near the sum of one point's correlations with all others, which tends to `4.7 / (1 - c)`. It does so again if that has grown by 70%.

It never acts below the correlation at which the verdict fails, with a given `smoothness`, or in the last five iterations. Nor does it act on residuals under 0.1 ms. Exact times leave a pattern at a scar's rim, which a higher weight would only enlarge; that limit is a guess, and no other was tried.

## The figures
No limit was changed after the first try. "Before" is the same build with the recount switched off, or for seeds from 7000 the manual's earlier figure.

| sheets | before | now |
|---|---|---|
| `correlated`, seeds 0 to 11: hold; the scars' mean error; gradients | 11; 0.38; 33 | 12; 0.31; 36 |
| `correlated`, seeds 7000 to 7009: hold | 7 | 9 |
| `correlated-widely`, the same seeds | 7 | 7 |
| `varied`, `finer-grid`, `other-cell` and `smooth-sparse`, seeds 0 to 7 of each | | every printed score is as before |

## What is left
Noise that is smooth over 3 mm mostly goes into the field before the search slows. It then leaves residuals under 0.1 ms, and nothing is recounted.
A smoother field predicts the recorded beat worse, which is why this came with [the predicted map](predicted-map.md).
