# clinic-5: the report lent a fit's trust to the fields that it held fixed

**Found** by a model working as a tester.

**How it showed.** A fit of `tau_close` listed an earlier fit's `sigma_l` as wholly trusted, where that fit had trusted 38%.

**Cause.** A field that no unknown moves got the trust of the others.

**Fix.** Such a field is not among the fitted ones. Its picture's title says that it is held, and that the earlier report has its trust.

**Test.** `test_the_report_has_the_durations_residual_and_lends_no_trust`, and `fits/report_lends_trust_to_held_fields`.

**Cost.** None. The earlier trust is not carried along.
