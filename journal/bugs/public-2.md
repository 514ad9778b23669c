# public-2: a closed switch left imported cells without any gradient

**Found** by a model that tested published cell models.

**How it showed.** Gradients of Hund-Rudy's and Davies's cells ended with "the computation overflowed".

**Cause.** In `1 / (1 + exp(z))` with z over about 700, the denominator's slope is infinite and the quotient's derivative by it is 0. Their product was NaN.

**Fix.** A division drops its denominator's slopes where that derivative is 0 (`model/numbers/dual.hpp`), which also serves own models. The converter splits `(c + d exp(z)) / (a + b exp(z))`, as in a tanh, so that only denominators grow.

**Test.** `tests/models/test_cellml_traps.py`, whose first cell has both forms, and `test_so_does_a_switch_that_flips_within_a_step`.

**Cost.** A selection for each slope of a denominator. Plug-ins must be built again.

**Left.** Other forms, such as a fractional power of that denominator, still end with the error. The import's trial does not run the plug-in's own slopes.

**Wrong guesses.** Giving a large exponential no slope would have made `log(1 + exp(z))` silently wrong.
