# truth-12: a common average reference lent the trust of all its electrodes to one lead

**Found** by a model working as a tester.

**How it showed.** One lead, an electrode less the mean of four, made 42 to 77% of a sheet trusted, and 12% false and trusted.

**Cause.** Every electrode of a recorded lead counted as a whole point, whatever its weight.

**Fix.** Each lead that has values is worth one point, which its electrodes share by their squared weights. No electrode gets more than one, so a full set of leads loses nothing. In four scarred sheets, the false and trusted cells fell from 13, 15, 16 and 14% to 7, 2, 0 and 3%. With no reference they are 0 to 3%.

**Not cured.** The first of those is the case `common_reference_lends_trust`, which allows 5% and still fails. The lead's other electrodes bend the field, and the main electrode's trust does not know of that.

**Test.** `test_a_common_reference_lends_a_lead_no_trust`.

**Cost.** A bipolar lead counts as one point, where it counted as two.
