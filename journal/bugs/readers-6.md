# readers-6: a packed scar became 0

**Found by** a model that tested the readers' fixes.

**How it showed.** 1e-6 S/m beside 0.3 in int16 was refused as 0.

**Cause.** The fix of files-6 moved values within half a step to 0, even where 0 lay outside the array's range.

**Fix.** Parameters and weights keep their values if the least is above 2e-7 of the greatest, which is what a scale in single precision may err by.

**Test.** `test_a_packed_parameter_is_0_only_if_its_range_has_0`; the case `files/a_packed_scar_becomes_zero`.

**Cost and what is left.** One more pass over a packed array. A 0 that a fixed offset stored as a small positive least value is read as that value, as other readers do.
