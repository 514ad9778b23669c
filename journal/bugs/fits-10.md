# fits-10, audit-6: a preview lacked its sites, and had crossed fibres

**Found** by models: a review of the fits, and a tester who checked clients' records against the promises.

**How it showed.** A fit that continued from a preview began at 270 times its misfit. Early previews had their fibres across those of a fit that ended there.

**Cause.** `result.json` listed sources only for beats with figures, which a preview lacks. Only a fit's last stage turned the fibres.

**Fix.** A preview's `beats` have their `sources`. The client turns its fibres with the fit's own function.

**Test.** `test_a_preview_has_the_sites_of_a_fit_that_ends_there`, `Preview` in `result_folder_test.cpp`, and the cases `preview_has_no_sites` and `preview_has_crossed_fibres`.

**Cost.** None. A preview's `loss` is that of its history, before the turn.
