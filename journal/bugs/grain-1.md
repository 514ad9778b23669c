# grain-1: near a fit, the gradient of recorded signals missed the reference

**Found** by a model that tested the numbers.

**How it showed.** With `sigma_l` 1e-8 from the truth, the gradient of twelve leads was 5.5e-8 from `--reference`.

**Cause.** The engine rounded an electrode's sum by lanes, rows and blocks, and the reference summed whole leads exactly. Their signals differed by 1e-15, and a small residual magnifies that. Smoothing was rounded differently too.

**Fix.** The kernel keeps each sum's rounding error, a block hands over two doubles, and the total is rounded once. The reference sums the same products exactly, and shares the forming of leads and the smoothing, which `tests/combinations` checks against NumPy. Signals now have the same bits for any blocks. The case is 1.2e-15 off.

**Test.** `tests/band/test_near_signals.py`. `tests/combinations` now asks for the same bits, and takes each gradient with signals near a fit.

**Cost.** A product takes eight operations for one. On 64 x 48 x 32 cells at 1 kHz, a gradient with 256 electrodes took 3.4, 3.4 and 3.5 processor seconds, for 2.9, 2.9 and 3.0. With nine electrodes the difference was under 3%. A saved sample's second double is no longer a copy of its first.

**Left.** The sums are right to about 1e-30 of their terms, not exact. A signal that cancels to rounding, as by symmetry, may differ in its last bits.

**Wrong guesses.** The first version raised false alarms of flipped memory. The samples' parity had relied on the two doubles being equal.
