# patches-1: a title's volts were passed over

**Found** by a model working as a tester.

**How it showed.** `# High resolution ECG in V` was read as mV. The fix of [columns-6](columns-6.md) caused it.

**Cause.** A unit counted as that of a stimulus or a resolution whatever word came before "in".

**Fix.** Only an amplitude, a strength, an output or a level does.

**Test.** `files/title_in_volts_is_passed_over`, which is in the quick set.

**Cost.** None.
