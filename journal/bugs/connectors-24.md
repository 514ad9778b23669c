# connectors-24: a second description of an array dropped the first

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** A `rate` around an array that had `gain = 0.5` lost the gain.

**Cause.** `declared` replaced the options.

**Fix.** They add up, as after a name. A key that both give is refused.

**Test.** `test_descriptions_add_up` in `tests/signals/test_described_keys.py`, and the case `second_description_drops_the_first`.

**Cost.** None.
