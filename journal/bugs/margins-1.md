# margins-1: a unit beside a clock kept a stale gain

**Found** by a model working as a tester.

**How it showed.** With the headings `time (ms),A (uV)`, a continued job kept the gain of `time (ms),A`. The fix of [patches-2](patches-2.md) caused it.

**Cause.** The headings lost their units for the hash, and the recording's unit was sought with the clock still among them.

**Fix.** The clock is taken out first, as for reading. A heading loses only a unit that changes nothing.

**Test.** `files/unit_beside_a_clock_keeps_a_stale_gain`, which is in the quick set, and failed before.

**Cost.** None.
