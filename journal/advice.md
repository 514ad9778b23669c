# Advice that helps, and what `smoothness` means

## The problem
A fit whose held-out residual was over 1.5 times the fitted one said "Raise fit.smoothness". That key also switched from total variation to the quadratic term, and turned off the smoothing between
electrodes and the coarse grid. Twice the reported weight took one field's error from 0.33 to 0.86.

## The key
It now replaces the weight and nothing else. 0 still means no regulariser and no smoothing, which programs that compare a fit with their own optimiser rely on.
Keeping the old meaning beside `regulariser = "total_variation"` would have broken fewer jobs, but that names the default, so adding a weight to it would still have switched the objective.
The pair `regulariser = "smoothness"` and `screen = false` pinned the sites unless a weight was given. That special case is gone.

## The advice was wrong even so
I expected that a higher weight would help once the key was mended. I drew 48 sheets with 64 to 225 electrodes and 0.1 to 1 ms of noise, and held a fifth out. The remark came in 21. These are their fits with other weights,
set through `noise` as a multiple of the residual:

| weight | field's error fell by over 0.02 | rose by over 0.02 | held-out residual fell | rose |
|---|---|---|---|---|
| half | 9 | 3 | 18 | 1 |
| twice | 0 | 14 | 0 | 20 |

So at the default weight that sign means detail between the points, not overfitting. Half the weight is better on these sheets, but they were chosen by that sign, and too low a weight makes false scars. The advice is now to fit the held-out points too.
Only a weight that the user gave, and that is over twice or under half of the data's, is blamed.

## The other advice
| finding | it said | it says |
|---|---|---|
| points unreached | four cures at once, the first being faster tissue, which loses a weak stimulus | by the evidence: lengthen the run; strengthen the stimuli; or look for a block |
| a residual that is large or has a pattern | check the sites, fibres and bounds | first: more iterations if the loss still fell, or leave a high weight out |
| a residual above `fit.noise` that looks like noise | check the sites | leave `fit.noise` out |
| a pattern or a poor prediction, with a `fit.noise` over twice or under half the residual | check the sites; fit the held-out points | leave `fit.noise` out. One that was 20 times too high left 0.74 of the guess's error, against 0.29 |
| no step lowers the loss, and several lost a front | check the sites | make the stimuli stronger. A given site does not grow, so it caps the conductivity |
| a given site moved far | flip the map | that only if a mirror image brings the site back |

`tests/cluster/test_advice.py` follows the advice that names a key, and compares the fields' errors.
