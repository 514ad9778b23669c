# Inputs for the Larchmont run and its stand-ins

## The problem
The full run has six input fields of 4.3 GB each, so nodes must make their own. The 24 sites must
activate at least 70% of the cells and leave fronts travelling at step 4,000. A stand-in must keep a
front travelling too, or its later adjoint steps are exactly zero and flatter every rate.

## Sites
They come from a low-discrepancy sequence with a seeded shift, so no seed bunches them. We checked
the coverage with shortest paths on a 2 mm lattice with 124 neighbours, at the local speeds along
and across the fibres. This is an estimate, and no simulation.

| grid | sites | active at 100 ms, seeds 0 to 3 | activated in the last 5 ms |
|---|---|---|---|
| 1,024 x 1,024 x 512 | 24 | 87%, 91%, 88%, 84% | 3.8 to 4.4% |
| 512 x 512 x 256 | 3 | 68%, 75%, 86%, 85% | 3.9 to 5.2% |
| 1,024 x 512 x 128 | 3 | 57%, 59%, 77%, 74% | 2.7 to 4.7% |

The recorded times are those of a uniform tissue with other speeds. At full size they differ from
the estimate by 13 ms RMS.

## Small grids
Below a twelfth of the full volume there is one site. It moves from the middle towards a corner as
the grid shrinks, and fires late once even the diagonal is too short. The steps before it fires have
`v = 0` everywhere, which is kind to any compression of ghosts: take network figures from a grid
of at least 256 x 256 x 128 cells. Slowing the tissue instead would have made the front thinner
than a cell, which is another problem.

A wrong guess: we took the speed along the fibres as a safe upper bound. The test on 16 x 16 x 16
cells then found no front at the last step, because a front gains time as it runs into a corner.
The site now fires 2 ms later.

## Cost
Making all six fields takes 31 ns a cell, first touch of the memory included.
