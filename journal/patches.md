# Judging a fit by patch

## The problem
The passes' rule and the verdict both used the whole map's correlation of neighbouring residuals. A false scar of 14 mm³ raised that to 0.011 in a slab of
2.4 million cells, under both limits, and a larger map hides it better ([fullsize-1](bugs/fullsize-1.md)).

## Options
| test of a part of the map | why not, or why |
|---|---|
| the verdict's correlation, in each tile of 48 cells | It has no physical size. Data with little noise fail it round every site and scar, where a sound fit leaves 0.1 ms |
| the part's mean residual | The screening's offset is not yet the final one, and a common delay says nothing of the tissue there |
| **the residuals' shape within a patch, beside its noise and beside the times' own spread (taken)** | Their ratio is the relative error of the slowness, whatever the map's size, offset or speed |

The first two were rejected by reasoning, and not built.

A patch's shape is the covariance of each residual with its neighbours' mean, which noise does not raise. It counts if all three hold:

- It is over 0.12 + 3 / sqrt(n) of the residuals' variance. The first term is the verdict's own limit, and the second six deviations of chance.
- Its root is over a tenth of the simulated times' deviation, which is a conductivity 20% off.
- Its root is over 0.2 ms. On a planted slab with 0.2 ms of noise, the last pass but one left 0.12 ms, and the last none over 0.08.

A patch is 2 mm wide, or doubled until it is five times the usual distance to a point's eighth neighbour. So it has 60 points or more on a surface.

## What follows from one
The passes go on with exact gradients. If it outlasts those, the verdict fails and the tissue in it and its neighbours has no trust. The exact descent still ends by the whole
loss, so in a very large map it may end before it has mended a patch. The verdict then says so.

Taking the trust in every fit broke two older promises: a fit of two iterations has the trust of its data, and a region has one trust. Both are exempt.

The list is part of each save, so it holds 1,024 patches in a job. Beyond that, all are joined into patches twice as wide, which gives the same list in any order.
