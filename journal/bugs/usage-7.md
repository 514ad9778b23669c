# usage-7, usage-8: a function refused a found site of a fit with two starts

**Found** by a model that tested plain use.

**How it showed.** The start from inside had won. A function of the same job said that the recording began elsewhere, or, if the search had moved the site out of the grid, that it touched no tissue.

**Cause.** Only the entering start's sources counted as taken up, which the fix of guesses-9 then relied on. And a site outside was placed there without a speed.

**Fix.** Both starts count. A site outside is placed at the edge, and the earlier numbers move it out.

**Test.** `test_a_function_takes_a_found_site_that_did_not_enter`, and the cases `function_refuses_a_site_with_two_starts` and `function_refuses_a_site_that_left_the_grid`.
