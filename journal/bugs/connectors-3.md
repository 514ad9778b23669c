# connectors-3: a row with each lead's gain passed as more names

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `gain=2,gain=4,gain=8` under `A,B,C` was dropped, for a loss of 0.30.

**Cause.** The last row with different cells became the main names, whose figures and stem are excused.

**Fix.** Once a row names the receivers, any other that tells the traces apart is unknown text, unless it only counts them. So is a second variable of names. A first try held that for any labels, and refused pandas' joined levels.

**Test.** `test_a_second_row_of_names_is_heard` in `tests/signals/test_described_keys.py`, and the case `row_of_gains_passes_as_names`.

**Cost.** Such a file needs a description.
