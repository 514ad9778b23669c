# tines-5: a weak second site in fast tissue was no longer named

**Found** by a model working as a tester.

**How it showed.** The fit said "Converged", with 108 trusted cells 20 to 25% too low. Six of 76 such fits lost their warning.

**Cause.** The fix of [manuals-8](manuals-8.md) put a floor under the yardstick for lingering, however fast the tissue was.

**Fix.** That is undone.

**Test.** `sites/weak_second_site_in_fast_tissue_is_not_named`.

**Cost.** manuals-8 is open again.
