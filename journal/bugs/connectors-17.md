# connectors-17: a key ignored `accept`

**Found** by a model that worked as a tester.

**How it showed.** A doubted job was submitted again with the doubt accepted. It got the same id, and the same refusal.

**Cause.** The result was judged by the first submission's list.

**Fix.** The job's small record holds the list of the latest submission with its key, and the leader hands that out with the result. Refusing the key would have broken each script that has to add a doubt after an upgrade.

**Test.** `test_a_keys_result_is_judged_by_the_doubts_that_it_was_last_given`, and the case `key_ignores_accept`.

**Cost.** One small write when the list changes.
