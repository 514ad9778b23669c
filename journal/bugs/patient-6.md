# patient-6: sites that a sample does not use fire in any longer run

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** After a fit of 60 ms, a run of 90 ms had a band of 1.14 mV at 61 ms, beside a complex of 2.9 mV.

**Cause.** A member's bounds moved the start `never` to the run's end, and the sample kept that as a real start.

**Fix.** A member holds such a site, whether its rival lacks it or the fit has dropped it. A job that takes samples reads a start that the bounds kept at the run's end as `never`, which also mends results of 0.6.0.

**Test.** `test_a_site_that_a_sample_does_not_use_never_starts` in `tests/outputs/test_open_doubts.py`.

**Cost.** None.
