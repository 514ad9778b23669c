# wards-4: a field's title still lost its unit

**Found** by a model that tested the fix of [connectors-10](connectors-10.md). Under `# mS/cm`, or `# units: mS/cm; along`, conductivities were ten times too high.

**Cause.** Only a line that ended in a bare unit was looked at.

**Fix.** Every word and pair of words of the title, the header and the file's name is tried as a unit of the field's quantity. `units: X` is obeyed. Any other such unit is refused if it would change the values, and so is the word "unit" beside no known one. A lone letter, `us` and `second` count only in brackets, or after "in", `:` or `=`.
We did not give fields the recordings' rule, by which every line that is not understood is refused: fields lie in files with many other variables.

The same change lets a program's stamp pass, such as NIfTI's `descrip` "FSL5.0", which [connectors-11](connectors-11.md) had refused on a map. The programs are listed, since "a word and a version" would also take `gain 0.5`.

**Tests.** `test_no_unit_in_a_fields_title_or_name_is_passed_over` and `test_a_programs_stamp_on_an_image_says_nothing` in `tests/signals/test_described_keys.py`, and the case `files/fields_title_still_loses_its_unit`.

**Cost.** A field in S/m whose title mentions another array's mS/cm needs `:unit=`.

**Left.** A factor in a field's title, such as "times 10", and an unknown unit without the word "unit" are still passed over.
