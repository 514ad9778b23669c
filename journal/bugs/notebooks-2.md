# notebooks-2: a scar nearby hid a weak site

**Found** by a model working as a tester.

**How it showed.** Beside a true scar, a weak site's false one was "Converged". The fix of [pulls-2](pulls-2.md) let it through again.

**Cause.** A scar in one sector lowered the mean of the site's rim, so the dip under the site no longer stood out.

**Fix.** The level that two fifths of the rim exceed is taken. A mean of fourth powers came first, and caused [digits-2](digits-2.md).

**Test.** `test_a_scar_on_one_side_does_not_hide_a_weak_site`.

**Cost.** A true basin around a barely sufficient stimulus is named a little sooner. That false alarm is notebooks-4.

**Left.** The test first had an amplitude of 0.45, which is still not named with its electrodes; 0.42 is named only since this fix. A site that is only a little too weak is pulls-3.
