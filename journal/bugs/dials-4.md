# dials-4: more stated units were taken for millivolts

**Found** by a model working as a tester.

**How it showed.** `values in 10 uV`, `muV`, `µ V` and the heading `A (1e-6 V)` passed as mV, and `milli–volt` with a long dash as volts.

**Cause.** The fixes of [manuals-2](manuals-2.md) and [manuals-3](manuals-3.md) knew few separators, and only the label "unit".

**Fix.** A multiple is a doubt after any label that states a unit. So is a heading's unit that ends in V and can't be converted. Any punctuation may follow a prefix.

**Test.** `test_a_prefix_counts_however_it_is_joined`, `test_a_multiple_of_a_unit_is_a_doubt`, and `files/stated_units_are_taken_for_millivolts`.

**Cost.** None.

**Left.** A unit that is no known spelling at all, such as `mikrovolt` or `uVpp`, is still ignored in a title.
