# bindings-4: a fit's misfit by an initial state dropped the found sites

**Found** by a model working as a tester.

**How it showed.** `value_and_grad` of a continued fit by `initial_v` gave 90.143, the misfit with no stimulus, for 13.552.

**Cause.** A beat with no stimulus finds sites unless it has an initial state, and the argument gave it one.

**Fix.** The function writes `sites` into each beat that has found one, before any argument is put in. A misfit may have `sites` beside an initial state.

**Test.** `test_an_initial_state_as_argument_keeps_the_found_sites`.

**Cost.** None.
