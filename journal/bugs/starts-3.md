# starts-3: a fit that was upgraded after its search mixed two releases' trust and error bars

**Found** by a model that tested upgrades, as a lead.

**How it showed.** Its bars were up to 28% from a rerun's, and its note spoke only of last bits.

**Cause.** An upgrade dropped only the evaluation under way. The trust and the finished members of 0.2.0, which this release finds otherwise, stayed.

**Fix.** It takes such a fit back to the end of its search (`saves/before_trust`).

**Test.** `ErrorBars.AnUpgradeKeepsNothingOfThemOrOfTheTrust`, and the case `upgraded_ensemble_is_mixed`.

**Cost.** That fit repeats its probes and its members.
