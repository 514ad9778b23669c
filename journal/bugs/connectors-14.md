# connectors-14: `replace` forgot a described image of durations, and mirrored the mask

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** After `replace` took away a flipped `observed_apd` with a `time_unit`, 232 of 768 cells of the plain mask were wrong.

**Cause.** `use_of` knew that key only while a beat had it. The image then counted as factors, its description was refused, and `replaced_images` took it for one that had never run.

**Fix.** A replaced map is read as times, with its description, since `unit` and `frame` may place it. It needs neither the weights nor the threshold that may have gone with it.

**Test.** `test_a_described_image_still_orients_once_it_is_replaced` in `tests/signals/test_described_keys.py`, and the case `replace_forgets_a_described_image`.

**Cost.** None.
