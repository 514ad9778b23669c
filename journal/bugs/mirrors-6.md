# mirrors-6: a plain initial state was mirrored beside a flipped mask

**Found** by a model working as a tester. 0.4.0 has it.

**How it showed.** A depolarised box overhung the tissue's edge, and its mirror image did not. The beat began in the opposite corner, though `orientation` was accepted.

**Cause.** A state was expected to be 0 outside the tissue.

**Fix.** A state's empty cells are its NaNs. Its zeros count only if they trace the tissue's whole outline.

**Test.** `test_a_states_zeros_count_only_as_the_whole_outline`.

**Cost.** A plain patch on zeros beside a flipped mask raises `orientation`.

**Left.** By reading: a plain stimulus region, cotangent, lead field or weights that overhang the tissue, and whose mirror image does not, are still read mirrored.
