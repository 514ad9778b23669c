# columns-10: two right starts make up for a fast guess

**Found** by a model working as a tester.

**How it showed.** A fit to signals from two sites, with a guess twice too high, is 21% off at the limit of 50 iterations. Another order of search cured it, but spoilt early starts.

**Fix.** The search was only cut short: it converges to 0.98 of the truth after 110 iterations. A fit to a heart's signals or traces has 200 by default. An acoustic fit keeps 50, since it has no starts to trade for speed.

**Test.** `sites/two_right_starts_make_up_for_a_fast_guess`, and `tests/signals/test_lead_fits.py`.
