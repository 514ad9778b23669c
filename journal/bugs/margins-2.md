# margins-2: volts after the word pacing were ignored

**Found** by a model working as a tester.

**How it showed.** `RV pacing, units: V` was read as mV. The fix of [seams-1](seams-1.md) caused it.

**Cause.** That fix also lengthened a list of words, to spare some doubts.

**Fix.** The list is as it was. A date is no setting's figure.

**Test.** `files/volts_after_the_word_pacing_are_ignored`, which is in the quick set, and failed before.

**Cost.** `Pacing amplitude in V` is a doubt.
