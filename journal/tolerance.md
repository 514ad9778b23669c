# A looser band

A fit's gradients only choose its steps, and need no twelve digits. The floor and the voltage's grain now grow in proportion to the tolerance, and the screening lengths and a stimulus's margin shrink with its logarithm.
The adjoint's grain follows only in fits, since the reference does not round adjoints, and a gradient must match it to 1e-12. The differences of `verify` run at 1e-12, since a loose band's jumps would spoil them.

At 1e-6, 62 new seeds of tests/band computed 0.44 of their cell-steps, where other seeds at 1e-12 computed 0.60. We had hoped for half. The worst result was at 0.011 of its bound.
The estimate for a dense rerun takes errors to grow as fast as the tolerance. They were at most 0.026 of that, so 31 of the 34 reruns were needless.

A default fit of a sheet of 200 x 96 cells, with 0.3 ms of noise, was off its true field by 0.93% with either tolerance, to five digits. It took 6.6 s of processor time for 6.8, in one pair on a busy machine. No large fit has been timed.
