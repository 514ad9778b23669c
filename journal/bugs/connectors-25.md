# connectors-25: the label 0 of `fit.regions` mirrored a plain mask

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** Label 0 of a flipped image lay opposite the mask's hole, and the fit ran on the mirrored mask.

**Cause.** The test of outlines took an array's zeros for its outside, even where 0 is a value.

**Fix.** The zeros of regions, states and parameters that may be 0 no longer turn a mask. They still orient their own plain array if they fill just the outside of a mask that is placed: `test_a_states_zeros_count_only_as_the_whole_outline` asks for that.

**Test.** `test_a_label_of_zero_orients_no_mask` in `tests/signals/test_described_keys.py`, and the case `region_zero_mirrors_the_mask`.

**Cost.** If such zeros were all that told the order, the job now gets the doubt `orientation`.
