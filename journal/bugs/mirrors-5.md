# mirrors-5: the grid moved if `initial` overrode all states of `initial_from`

**Found** by a model working as a tester. 0.4.0 has it.

**How it showed.** The origin went from [-5, -5, 0] to 0, and times were 30.9 ms off.

**Cause.** The engine heard of that result's grid only through the states that it took.

**Fix.** It hears the result also when it takes no state.

**Test.** `test_overridden_states_still_place_the_grid`.

**Cost.** Such a job with no origin now has that result's.
