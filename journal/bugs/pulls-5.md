# pulls-5: a rightly given start made up for a fast guess, and the fit "Converged" 15% too fast

**Found** by a model working as a tester. The fix of [clinic-2](clinic-2.md) caused it, and no release has it for a lone site.

**How it showed.** A fit to three leads and no times began at twice the true conductivity. Its site's start went from the true 0 to 2.1 ms, and every cell ended over 13% too high.

**Cause.** A search first moves only the given sites' starts. To smoothed signals a late start looks like slow tissue, so the start took up the error of the guess, and the search stayed in that valley.

**Fix.** In a fit to signals and no times, the whole fields move alone before the starts do (`fit/whole`). Twelve fits with truths of 0.42 to 0.5 of the guess all converge within 2%, in under 50 iterations. Four fits with two sites keep their error of 1%.

**Failed attempts.** Moving the starts together with the fields left one seed 15% off. Holding them in all shifts left signals that begin 5 ms early up to 23% off. Holding them for good, as 0.4.0 did, left those 24 to 37% off.

**Test.** `test_a_right_start_does_not_make_up_for_a_fast_guess`, and `sites/fitted_start_takes_up_a_slow_front`.

**Cost.** Such fits have other bits. A lone start that is truly wrong is found more slowly: with three leads that begin 5 ms early, six fits reach the limit of 50 iterations, and say so, 3 to 14% off. Two of them were tried before the fix, and were within 3%. Four that were allowed more converged within 2%, after 91 to 112 iterations.

**Left.** The search is still local. Fits to traces alone, and those in which any beat has times, keep their order of steps.
