# public-1: steep switches put the gradients of imported cells up to ten times off

**Found** by a model that tested published cell models.

**How it showed.** In a strip of Courtemanche's cells, the mean repolarisation's slope by `sigma_l` ran from -0.68 to -12.6, where secants gave -6.9 to -7.7. `verify` passed.

**Cause.** A sigmoid that flips within a step or two is a jump to the scheme, so the loss ripples with the step in which it flips. The blended jumps also kept a kink, which does the same more weakly.

**Fix.** The import measures that ripple. It moves one cell's stimulus within a step, and compares the repolarisation's slope with its secant over the whole step. If they are 0.3% apart, it widens the steepest switches, where that helps and moves the repolarisation by under 0.5 ms. If they are still 1% apart, it halves the step up to twice. Blends now join slopes too. `verify` takes a switch that flips within a step for a jump, and so runs its wide difference.

| cell | gradient in the strip | secant over 1% |
|---|---|---|
| Courtemanche | -5.520 | -5.519 |
| Lindblad | -6.267 | -6.267 |
| Hund-Rudy | -1.291 | -1.274 |

**Test.** `tests/models/test_cellml_traps.py` and `test_so_does_a_switch_that_flips_within_a_step`.

**Cost.** An import simulates at least six more beats. Of 66 published files, 53 import, and none is newly refused. Five of them get half their former step, among them Courtemanche's, and three a quarter.

**Left.** Hund-Rudy's strip is 1.3% off. Nine of the 53 stay 9% or more off in one cell, and a note says so. Five of those have a rate that jumps on another state than the voltage, which is not blended: `public/jump_on_a_state_spoils_gradients`. The cause was not traced in O'Hara-Rudy's, ToR-ORd, Hilgemann-Noble's and Earm-Noble's.

**Wrong guesses.** Widening every switch whose argument moves by 2 in a step would have changed sound gates, so only a measured error leads to it. The first measure took the secant to be 1, which fails in a cell that drifts from its initial state. It also ended the beat at a level that followed the sampled peak, which ripples by itself. With the kinks left in, Luo-Rudy's cell of 1991 needed a sixteenth of its step.
