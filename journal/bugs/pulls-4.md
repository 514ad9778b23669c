# pulls-4: a fit that 0.4.0 began with unreached points stopped at once after the upgrade

**Found** before any release by two models working as testers, one of them as [errands-5](errands-5.md).

**How it showed.** The upgraded fit accepted no step. It ended 14% off, with exit code 0 and a verdict that blamed the model. Two unreached points of 3,700 were enough.

**Cause.** The fix of [caveats-2](caveats-2.md) changed the loss of every fit, stored ones too. So trials under the new loss were compared with a saved loss and gradient of the old.

**Fix.** A job now says which loss it has, in `Recording::skips_dead_cells` and `parts_unreached`. Both are false in what earlier releases stored, so such a fit keeps its objective, as the manual promises. The marks of pixels' blank corners are back, since that loss reads them.

Evaluating the last iteration again under the new loss was not tried: it would break that promise.

**Test.** `test_a_fit_with_unreached_points_keeps_its_objective` finishes a fit to electrodes and pixels from an archive of 0.4.0, and must get 0.4.0's result. The case is `pulls/upgraded_fit_stops_at_once`.

**Cost.** Jobs have two more fields. A fit that 0.4.0 began keeps the bias of caveats-2 and caveats-4. To be rid of it, run the job anew, without that archive.
