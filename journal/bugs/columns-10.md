# columns-10: two right starts make up for a fast guess

**Found** by a model working as a tester. It is open.

**How it showed.** A fit to signals from two sites, with a guess twice too high, is 21% off at the limit of 50 iterations. Another order of search cured it, but spoilt early starts.

**Test.** `columns/two_right_starts_make_up_for_a_fast_guess`, which is expected to fail.
