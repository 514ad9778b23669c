# caveats-16: a weak pinned site dug a false scar, and the check of weak sites missed it

**Found** by a model working as a tester.

**How it showed.** One of two pinned spheres had a third of its true amplitude. 10% of uniform tissue came out over 20% off, down to 0.14 of the truth, trusted and "Converged".

**Cause.** The check saw only a site that fails or lingers during the search. This one did neither, since the fit kept the tissue under it slow.

**Fix.** If a given stimulus ends up on tissue under 0.8 of the usual, the beats run once more, with the tissue at that beat's stimuli raised to the usual (`driver/program_weak_sites`). The usual is the guess, scaled to the fitted mean. A site whose surroundings are then over 2 ms later is named. A sound stimulus on a true scar passes.

The first version withdrew the trust only around that site, and wherever its front went. That left 7 of the 10% trusted. The deepest false scar lay at the *other* site, whose front the fit had delayed to match. So a weak site now leaves no trust at all, as a misplaced one does.

**Test.** `test_tissue_that_was_lowered_for_a_weak_stimulus_is_named_and_has_no_trust`, `Sources.ATrialOfTheSitesKeepsItsBitsThroughACrashAfterEverySave`, and `sites/weak_pinned_site_digs_a_scar`.

**Cost.** One forward run, in fits with a slow patch at a site. A save has two new fields.

**Left.** The field is as false as before, until the user mends the stimulus. One that is late by under 2 ms passes, like a wrong pinned `start`. So may one whose false patch is already in the guess.
