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

**What that left.** Nine of the 53 stayed 9% or more off in one cell, with only a note: `models/jump_on_a_state_spoils_gradients`. Of the 79 files in the repository Chaste/cellml, 64 import, and 15 had that note. They had five causes.

| cells | cause | second fix | off in one cell, before | after |
|---|---|---|---|---|
| O'Hara-Rudy (2), ToR-ORd (2) | a switch of 0.2 mV, written as `1 / (exp(y) + exp(z))` | a sigmoid's two terms may both vary | 4 to 10% | 0.2% or less |
| ten Tusscher 2004 (3), Paci (2) | branches on calcium or on a gate, with a jump or a kink | they are blended over 8 or 16 steps, under the same conditions as a sigmoid is widened; Paci's atrial cell gets half its step instead | 10 to 17% | 0.8% or less |
| Hilgemann-Noble, Earm-Noble | none: they drift from their initial state, so the slope is -15 and bends | the error is a share, and is taken from a parabola | 34%, 11% | 0.1% |
| Faber-Rudy, Priebe, Viswanathan | a timer, see below | the doubt `rough-gradient` | 41 to 379% | the same |
| Bondarenko's septal cell | it is unstable for most starts of the stimulus | that doubt, for all gradients | | |

In the strip, O'Hara-Rudy's epicardial gradient is now -15.080 for a secant of -15.081.

**What could not be made right.** The timer is set at 100 per ms by the upstroke, and releases calcium when it has decayed into a window from 0.18 to 0.2. On its way up it skips that window in one step. Blending these branches over 8 or 16 steps was tried at 0.02, 0.01 and 0.005 ms: each try changed the cell by too much, or gained under a fifth. Resolving the window would take steps of about 0.0001 ms.
So the plug-in's summary says which gradients are rough, and a gradient job or fit that wants one is refused. The import also measures a front's slope in a cable. That is within 0.06% for these three, so their activation times from rest stay open, as do all forward runs. In Faber-Rudy's strip those are 0.1 to 0.5% off, and the repolarisation's 33 to 45%.

**Its tests.** The `branch` case of `test_steep_and_closed_switches_leave_gradients_near_their_secants`, `test_a_switch_between_two_powers_is_widened` and `test_a_slope_that_stays_off_its_secant_is_told_and_doubted`.

**Its cost.** ToR-ORd and Paci's atrial cell get half their step, and Aslanidi's Purkinje cell and the CiPA cell twice theirs. Switches are widened anew at each step that is tried, so such imports simulate more beats.

**Left.** Hund-Rudy's strip was 1.3% off. The measure is of one cell at its default parameters. A header from an earlier import has no such mark until its file is imported again.

**Wrong guesses.** Widening every switch whose argument moves by 2 in a step would have changed sound gates, so only a measured error leads to it. The first measure took the secant to be 1, which fails in a cell that drifts from its initial state. It also ended the beat at a level that followed the sampled peak, which ripples by itself. With the kinks left in, Luo-Rudy's cell of 1991 needed a sixteenth of its step.
