# merits-3: durations took the trust that times gave, if a bound was 0

**Found** by a model working as a tester.

**How it showed.** With `v_gate` in [0, 0.3], 30 right durations cut the trusted share from 88% to 20%. The fix of [clinic-1](clinic-1.md) caused it.

**Cause.** Whether a field sets the speed was worked out only for fields with positive bounds.

**Fix.** It is worked out for every field.

**Test.** `durations/durations_take_the_trust_of_times`, which is in the quick set.

**Cost.** Such a fit's record differs in one number.

**Left,** by reading: a field that sets the speed but not the stable step still counts as one of recovery.
