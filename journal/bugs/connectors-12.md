# connectors-12: a factor in all headings passed as part of the names

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `A_x100,B_x100,C_x100` and `A*100` passed, for a loss of 0.49.

**Cause.** Any figure in the main names was excused, but for one before a unit.

**Fix.** A figure that all the traces' names have, and the receivers' don't all have, is unknown text. That replaces the rule for `A_10uV`.

**Test.** `test_a_figure_in_all_headings_is_heard` in `tests/signals/test_described_keys.py`, and the case `factor_in_the_headings_is_dropped`.

**Cost.** Such a file needs a description.
