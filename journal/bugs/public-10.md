# public-10: PhysioNet's CSV export was refused

**Found** by a model, working as a tester.

**How it showed.** The headings `'i','ii'` matched no lead.

**Cause.** Single quotes stayed on, and counted as primes.

**Fix.** Single quotes round a whole cell are removed.

**Test.** `test_exports_of_recorders_are_read` in `tests/signals/test_lead_statements.py`, and `files/physionet_csv_is_refused`.

**Cost.** None.
