# lab-4: the report hid a well-known field

**Found** by a model that did a researcher's work on real hearts.

**How it showed.** `sigma_l` was all grey and had no median, since `sigma_t` was unknown.

**Cause.** Every map took `trust`, which is the least of all fields'.

**Fix.** Each field, its velocity and the fibres take the trust of the unknown that moves them.

**Test.** `test_the_report_summarises_each_field_by_its_own_trust`, and the case `report_hides_a_known_field`.

**Cost.** None.
