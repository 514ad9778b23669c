# truth-5: a continued fit to an ECG forgets the other sites

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** Intervals of 12.3 ms held all times. After continuing they were 6.6 ms wide and held 57%, round the same map.

**Cause.** Only the search for sites found their rivals, and a continued fit skipped it.

**Fix.** A continued fit with samples runs that search again, and takes only the rivals. The search is deterministic, so this needs nothing in the result, and works for results of 0.6.0 too. The case now has 12.9 ms, which hold all times.

A rival also replaced the fitted sites of every other beat by their first guesses, as the design review had suspected. It now replaces only sites that were found in signals.

**Test.** `test_and_the_same_rival_sites` and `test_samples_keep_the_fitted_site_of_a_mapped_beat` in `tests/outputs/test_open_doubts.py`.

**Cost.** One more search on travel times as such a job is prepared.
