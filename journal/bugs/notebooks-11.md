# notebooks-11: a prediction ignored a changed `speed`

**Found** by a model working as a tester.

**How it showed.** It gave 0.2 m/s, and ran with the fit's 0.55. 0.4.0 has it.

**Cause.** The keys that are compared with the fit's lacked `speed`.

**Fix.** It is treated as the radius is. Also, `Result.sources()` now returns a copy, since editing one changed the result.

**Test.** `test_an_entering_front_can_be_pinned_and_given_another_speed`.

**Cost.** None.
