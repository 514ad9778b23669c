# What a job inherits from a fit, a mesh or an image

Models that worked as testers found five ways in which a job silently took the wrong thing.

| how it showed | cause | fix |
|---|---|---|
| A fit in m/s, continued with another cell model, ran at another speed | It took the conductivity, which gives the fitted speed only with the fit's own cell | It takes the fitted velocity, as it does on another spacing. The model is read from `job.model`, since `keys` lacks a default one |
| A prediction from a fit with no trust said nothing of that | Only the fields were taken | The note that names those fields quotes the fit's verdict. It always does, so no code reads a verdict's English |
| A stimulus's region beside a flipped mask was mirrored | Fewer of its cells lay outside the tissue that way, and that counted as evidence | Only arrays that lie within the tissue by their nature have that vote. Regions, weights and cotangents raise `orientation` |
| `to-grid` took a segmented VTK image for a full box | Any data set became elements | It refuses an image with a varying scalar, unless that is its `--regions` and is nowhere 0 |
| `to-grid`'s own stimulus was called too weak on a real atrium, and all trust went | Its amplitude was 0.5 whatever the tissue | It grows with the greatest conductivity that the fit may reach |

The last rule comes from a ball of 3 mm in the middle of a block, paced for 2 ms. The table has the ms until its centre fires.

| S/m | amplitude 0.25 | 0.5 | 1 | 2 |
|---|---|---|---|---|
| 0.7 | 1.63 | 0.88 | 0.47 | 0.24 |
| 1.5 | 1.97, and no front | 0.91 | 0.47 | 0.24 |
| 3.5 | never | 1.30, and no front | 0.49 | 0.24 |

A fit tries its stimuli halved. With 0.6 for each S/m, that half is about 1 at 3.5 S/m, and starts a front at once.
