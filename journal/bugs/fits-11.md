# fits-11: a function of a fit was not that fit's misfit

**Found** by a model, in a review of the fits.

**How it showed.** With a site that the fit had moved by 1.5 mm, `value_and_grad` gave 7,560 times the fit's misfit at its field.

**Cause.** The function dropped `continue_from`, and with it the fitted sources.

**Fix.** All functions take the sources from `continue_from`, found and entering ones too. `value_and_grad` refuses a fit with any other site that would move.
An entering front's points depended on a cone, and that on the tissue. So a result now states the sphere that it entered from, and what goes on from it leaves out the same points.

**Test.** `test_a_function_takes_the_sites_of_the_fit_that_it_continues`, and the case `function_is_not_the_fits_misfit`.

**Cost.** A function of a fit needs `pinned` or `continue_from`, and reads its job once more when it is made.

**The six tests that pin their sites** still fail unpinned, and rightly: each compares a fit, whose sphere is smooth, with a job whose sphere is sharp. With `pinned = false` in both, five hold at their tolerances.
The sixth runs a forward job with the given site, where it needs the fitted one; `test_sites.py` does that to 1e-12.
