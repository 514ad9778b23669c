# sieves-4: a fit that was upgraded after its search skipped the trial of weak sites

**Found** by a model working as a tester.

**How it showed.** 0.4.0 was told to end during a fit's error bars, and the new release finished it. A false scar at a weak stimulus, 9% of the tissue, was trusted.

**Cause.** A fit chose the sites for its trial only in the epoch in which its search ended. One that went on from a saved `Ending` counted as past that, but 0.4.0 has no trial.

**Fix.** The `Ending` records that the sites have been examined. Those of earlier releases lack that field, so their sites are examined when the fit goes on.

**Test.** `Sources.AnUpgradeTriesTheSitesOfAFitWhoseSearchHasEnded`, and `upgrades/upgraded_trust_skips_the_weak_sites_trial`.

**Cost.** One more field in a fit's state. Such a fit may search a second time, as any other does.

**Left,** by reading. The old release's verdict stays, so a sentence of its trust may come twice. If its search saw a site nearly fail, the verdict says so, but only the trial takes trust away.
