# stokers-4: a restore refused an upgraded fit that had tried its sites

**Found** by a model working as a tester.

**How it showed.** After a total loss, a fit that 0.4.0 had begun was refused: "the job lacks the array weak.agreed".

**Cause.** A recall takes any fit that was ever upgraded back to before its trust, also from a state of this release. That dropped what the trial of its sites had found.

**Fix.** A state with such a trial stays as it is, since no earlier release wrote one.

**Test.** `Sources.AFitThatIsTakenBackBeforeItsTrustEndsAlike`, and `upgrades/upgraded_fit_with_a_weak_site_is_not_restored`.

**Cost.** None.

**Left.** The next release that changes the numerics would keep such a fit's trust so far. It should keep `weak.agreed` to the end, and find the trust again.
