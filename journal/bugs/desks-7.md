# desks-7: openCARP's files had `nan` for no repolarisation

**Found** by a model working as a tester.

**How it showed.** The manual promises -1 for no time. 0.4.0 has it.

**Cause.** Only activation counted as a time.

**Fix.** Repolarisation and durations do too.

**Test.** `meshes/carp_repolarisation_has_nan`, which is in the quick set, and failed before.

**Cost.** None.
