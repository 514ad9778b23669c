# premises-5: a false rim in the first guess was trusted

**Found** by a model that tested the fixes of fits and models.

**How it showed.** A window's failed fit, given as the next fit's guess, wrote the same rim under "Converged".

**Cause.** For `scale`, the check compared the factor and not the field.

**Fix.** It compares the field, as the manual says.

**Test.** `test_a_rim_in_the_first_guess_is_still_doubted`, and the case `rim_in_the_guess_is_trusted`.

**Cost.** A true slow rim in the guess now fails too. The data can't tell the two apart.
