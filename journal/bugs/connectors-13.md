# connectors-13: a column `time` that counts samples overruled the stated rate

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `# fs = 500` above times 0, 1, 2, ... played twice as fast, and the right job was refused.

**Cause.** `settle_clock` gave the counts the unit ms, and a clock with a unit holds against a rate.

**Fix.** An assumed unit is marked as such. Whole numbers with no stated unit overrule no rate, and count samples if one is given.

**Test.** `test_counted_samples_do_not_overrule_a_rate` in `tests/signals/test_described_keys.py`, and the case `counted_samples_overrule_the_rate`. `test_so_must_that_of_an_attribute_also_of_traces` had asked for the bug: that 0, 1, 2, ... overrule `fs = 500`. It now asks that only of times in ms.

**Cost.** None.
