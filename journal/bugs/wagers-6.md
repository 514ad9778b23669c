# wagers-6: a stopped fit trusted a weak site's scar

**Found** by a model working as a tester.

**How it showed.** A stopped fit kept its trust in a scar that a weak site had dug, and did not name the site.

**Cause.** A stop ended the trial of [pulls-3](pulls-3.md) as if the recordings had cleared the site.

**Fix.** If a site fails when halved, and the trial is not decided, the site is named and nothing has trust.

**Test.** `sites/stopped_fit_trusts_a_weak_sites_scar`, which is in the quick set.

**Cost.** A stopped fit whose barely sufficient stimulus is true also loses its trust, if the tissue at a site is bent.
