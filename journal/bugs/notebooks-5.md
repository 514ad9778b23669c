# notebooks-5: `fit.pinned` did not hold a given entering front

**Found** by a model working as a tester.

**How it showed.** Its speed went from 0.55 to 0.63 m/s, and a function refused the job. 0.4.0 has it.

**Cause.** A `speed` counted as `pinned = false`.

**Fix.** Under `fit.pinned`, a front with no `pinned` of its own is held. A function takes any held source as known.

**Test.** `test_an_entering_front_can_be_pinned_and_given_another_speed`.

**Cost.** Such a front moves only with `pinned = false`.
