# public-6: a column `Duration` was taken as the APD beside a recorded one

**Found** by a model, working as a tester.

**How it showed.** Beside `ARI_uni`, the electrograms' lengths gave a loss of 17,170 for 6.66.

**Cause.** `headings_for` returned once one heading was understood.

**Fix.** `Duration` beside another heading that mentions an APD or an ARI is refused, unless that is a flag.

**Test.** `test_a_duration_is_no_apd_beside_one` in `tests/signals/test_lead_statements.py`, and `signals/electrogram_length_is_taken_for_apd`.

**Cost.** None.
