# phases-5: a folder with a changed predicted map passed for the result

**Found** by a model that worked as a tester.

**How it showed.** With `predicted_0.npy` 20 ms off, `run --archive` said that the folder had the result already.

**Cause.** The check had its own list of arrays, without those that the client computes.

**Fix.** It writes the arrays afresh with the function that writes a result, and compares all of them.

**Test.** `test_a_predicted_map_is_checked_as_any_other_array`, and the case `changed_predicted_map_passes_for_the_result`.

**Cost.** The check computes the predicted map again.
