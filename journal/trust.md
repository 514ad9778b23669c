# A fit's trust

## The problem
Tissue that no data constrain keeps the guess, or the value next to it, and looks healthy. The remedy may cost a fifth of the fit, and a large
fit costs only 3 exact forward runs and some 35 coarse gradients.

## Options
| option | verdict |
|---|---|
| the resolution matrix, or a restoration test | Each needs a second fit. Not built |
| rays traced back through the activation maps | No gradient, but a sweep for each cell along the longest path, and nothing for traces or cell parameters. Not built |
| the Hessian's diagonal alone, from random probes | It says where a change would show, not whether it could be placed. Tissue between the site and a camera's window would score as high as the window |
| the distance to recorded times alone | Free, but blind to noise, and to a parameter that no front feels: `sigma_t` under a plane front along the fibres |
| **both**: seen x (1 + near) / 2 | Chosen. Where the fit can't pay for a probe, the second stands in for the first |

A probe is an ordinary evaluation of made-up recordings: the fitted readout plus tiny errors of random signs. So clocks, gains, weights, traces,
teams and saves need no code of their own. The blocks keep the job's own recordings aside, and put them back when an epoch ends.

## Does it predict what a fit finds?
`bench/fit_trust.py trust` plants a patch of 2.5 mm radius and half the conductivity anywhere. The contrast (0.5), the patch (an eighth of the radius) and a
point's worth (2) are my first guesses. Only a dense map's reach and the number of probes changed after seeds 0 to 149.

| trust at the patch | 0 to 0.1 | to 0.3 | to 0.5 | to 0.7 | to 0.9 | to 1 |
|---|---|---|---|---|---|---|
| share of it found, seeds 1000 to 1239 | 0.00 | 0.02 | 0.29 | 0.47 | 0.71 | 0.85 |

I first scored a chequerboard of 4 mm squares and +-0.3. The fit found 0.06 of it at a trust of 0.7 to 0.9, and 0.33 above: the squares' delays cancel, and
total variation flattens them. So trust speaks of a lone patch, not of fine patterns. In the real ventricles with 250 outer electrodes the free walls
got about 0.9, and the middle of the septum under 0.5.

A dense map on the coarse grid at first reached too far: 0.83 at 4 mm outside its window, on the way from the site. A cell now counts for one point at most.

## Cost
Against a build that writes zeros, the least of four alternating runs each, on a machine with a load of 90. The machine's noise is about 10%.

| fits | gradients | cell-steps | threads' time |
|---|---|---|---|
| 3 sheets and 3 walls | 13 to 37 | 1.07 to 1.11 | 0.97 to 1.12 |
| two of them cut to 8 gradients, the worst case | 8 | 1.12 | 1.08 |
| cut to 2, with no probe | 2 | 1.00 | 0.84, 0.91 |
| 5 sheets with a coarse grid | 16 to 43 coarse | 1.02 to 1.08 | 1.01 to 1.15 |
| the Larchmont stand-in, 128 x 128 x 48, two fields (two runs each) | 34 coarse | 1.005 | 0.97, 1.03 |

One probe from 6 gradients on gave 1.16 in cell-steps, which left too little for blurs and saves. A fit to traces or regions always takes one, so with under 5
gradients it pays more than a fifth.
