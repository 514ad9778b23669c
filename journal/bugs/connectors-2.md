# connectors-2: a gain or an offset of times also moved the electrodes

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** Rows of x, y, z and time with `units = "ms"` and `gain = 0.5` had all four columns halved. A fit gave 0.099 S/m for 0.3.

**Cause.** `lists_times` called any array with a unit a map, and later code read it as points.

**Fix.** Only the shape and the coordinates decide what it is. One unit for all columns belongs to those that it suits, as in a title. The later check of that unit is deleted.

**Test.** `test_a_key_is_obeyed_or_refused` in `tests/signals/test_described_keys.py`, and the case `gain_of_times_scales_the_positions`.

**Cost.** None.
