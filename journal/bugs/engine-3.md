# engine-3: a lost pause changed the last bits of later gradients

**Found** by a model that worked as a tester. After a program had stood still for 20 s between the passes, later gradients of two beats differed by 5e-15.

**Cause.** A function that has lost a pause does not try one for a while. It then ran all beats as one forward job, and not as a job each. One beat with an initial state makes such a job dense, so the other's map changed in its last bits, and with it the cotangent.

**Fix.** Before a gradient, each beat is always a job, whether or not it pauses.
We first did that for calls without a gradient too. Those never depend on a fault, and a test wants them to be one job, so they still are. Their last bits can differ from a gradient's forward pass.

**Tests.** `test_a_lost_pause_changes_no_bit_of_later_maps` in `tests/python/test_loops.py`, and the case `python/lost_pause_changes_later_gradients`.

**Cost.** A forward pass that does not pause has more jobs. These times are of that first try's calls without a gradient, on one node of three threads of a busy machine: three turns each, and the median of seven calls in a turn.

| sheet, beats | one job | a job each |
|---|---|---|
| 48 x 48, 2 | 38 to 46 ms | 31 to 36 ms |
| 48 x 48, 8 | 55 to 68 ms | 71 to 93 ms |
| 200 x 200, 4 | 534 to 631 ms | 277 to 337 ms |
