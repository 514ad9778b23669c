# connectors-7: a list in `data` lost its names, units and masks

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** A list of Series named C, B, A was matched by position, and masked samples were fitted.

**Cause.** `declared` gave the list to `np.asarray`.

**Fix.** A list is taken only if all its leaves are plain. The refusal says how to join the others.

**Test.** `test_a_list_loses_no_names_and_no_masks` in `tests/signals/test_described_keys.py`, and the case `described_list_loses_names_and_masks`.

**Cost.** None.
