# lab-7, fits-13: sites were pinned without a word

**Found** by models: a tester who did a researcher's work, and a review of the fits.

**How it showed.** After a pinned fit, or with `regulariser = "smoothness"`, a site that was 2 mm off stayed, and cells fell to a tenth of the truth.

**Cause.** Both signs were taken to mean a fit of 0.1.0.

**Fix.** Only a result of that release, or its whole recipe with `screen = false`, pins the sites. A note says so, and `job.json` gets `pinned`. The hash of a continued `result.json` keeps its old form, since settled jobs have stored it.

**Test.** `test_only_a_fit_as_in_the_first_release_is_pinned_unasked`, and the cases `continued_fit_stays_pinned` and `smoothness_pins_the_sites`.

**Cost.** Such a file, and a `job.json` that 0.2.0 wrote of it, now gives another fit unless it says `pinned = true`.
