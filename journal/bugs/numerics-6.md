# numerics-6: a gradient whose terms cancel missed the reference

**Found** by a model, in a review of the numerics.

**How it showed.** Acoustic jobs whose loss is the sum of a trace of 20,000 steps were 2e-11 to 7e-11 from `--reference`, and as far from themselves in other blocks.

**Cause.** The adjoint is large and slow and the wave is fast, so the sum over the steps cancels, and shows the adjoint's own rounding. The reviewer found that compensated sums alone don't help.

**Fix.** A stencil model's adjoint is two doubles, a value and its rounding error. The pointwise part, the gather, the receivers' seeds and the scatter-add each keep what they round away, and messages and saves carry both. The reference has a wider adjoint too (see values-12), in its own loops and its own order. The forward pass and the cardiac models are unchanged.

The case's gradient is now 3.5e-14 from the reference's, and four blocks are as near to one. No precision covers a gradient that is 0 but for rounding.

**Test.** `tests/models/test_cancelling.py`, and the case `gradient_misses_the_reference`.

**Cost.** A dense acoustic gradient of 80^3 cells and 200 steps on one thread took 6.2 and 6.5 s for 2.2 and 2.4, on a busy machine. The gather has 11 operations for each tap, where it had one. The adjoint's memory, messages and saves double. The comparison with Devito was not run again.
