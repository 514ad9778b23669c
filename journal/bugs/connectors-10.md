# connectors-10: a field's unit counted only as its own attribute

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `sigma_l` of 0.8 under `# units: mS/cm` ran as 0.8 S/m.

**Cause.** `as_declared` returned a field before its title was heard.

**Fix.** A line `units` that suits the field converts it. Any other line that ends in such a unit may be about another array, and is refused if that would change the values. Other text beside a field is still passed over, since a field takes no description.

**Test.** `test_a_fields_title_may_give_its_unit` in `tests/signals/test_described_keys.py`, and the case `unit_in_a_fields_title_is_dropped`.

**Cost.** None.
