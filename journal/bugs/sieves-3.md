# sieves-3: usual spellings of a field's unit were still dropped

**Found** by a model that tested the fix of [wards-4](wards-4.md). Under `# sigma / mS cm-1`, or in `sigma-mS-per-cm.csv`, conductivities were ten times too high.

**Cause.** The text was split at a list of marks, which lacked the slash, the hyphen, the tab and others. A superscript minus was no part of a unit.

**Fix.** A word is now whatever is not punctuation, with its exponent, so there is no list. `units: 0.1 S/m` is refused too. `tau_s1` and `tau_unit3` no longer are.

**Tests.** `test_no_unit_in_a_fields_title_or_name_is_passed_over`, and the case `files/usual_spellings_of_a_fields_unit_are_dropped`.

**Cost.** None was measured.

**Left.** A unit in the name of an HDF5 group, or in NIfTI's `intent_name`, is still passed over. `# Cardiac Unit, Leeds` and `# sigma in SI units` are refused until the job gives `:unit=`.
