# sheets-4: one heavily weighted electrode dropped all others

**Found** by a model, working as a tester.

**How it showed.** With one of 18 electrodes at 1e6, the fit was refused as showing no front.

**Cause.** The fix of starts-4 drops points of next to no weight. It measured them against the heaviest but for a twentieth, which is none of 18.

**Fix.** It measures them against the eleventh heaviest, and drops none of ten or fewer.

**Test.** The quick case `a_stressed_electrode_drops_all_others`.

**Cost.** Beside ten or fewer heavy points, tiny weights count as points again.
