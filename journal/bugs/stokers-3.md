# stokers-3: an upgrade refused a fit that was making its movie

**Found** by a model working as a tester.

**How it showed.** 0.4.0 had ended the search and the trust, and was writing frames. After the upgrade the job was refused: "the job lacks the array trust".

**Cause.** `before_trust` dropped the trust's registers, but not the list of outputs by which a fit knows that only frames are left.

**Fix.** It clears that list too.

**Test.** `ErrorBars.AnUpgradeAmidTheFramesFindsThemAgain`, `upgrades/upgrade_amid_a_fits_movie` and `upgrades/cluster_upgrade_amid_a_fits_movie`.

**Cost.** None.
