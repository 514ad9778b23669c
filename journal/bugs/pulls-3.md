# pulls-3: slightly stronger weak site still digs a scar

**Found** by a model working as a tester.

**How it showed.** A pinned site that is only a little too weak digs a false scar, which is trusted and "Converged". Weaker sites are now named.

**Cause.** The time that a barely sufficient stimulus takes to fire depends on the tissue under it, so a fit bends tissue to explain a latency. The check of [caveats-16](caveats-16.md) looked for a dip under the weak site. But here that site had 0.89 and 1.05 of the truth, and the scar lay at the *other* one. A true scar looks the same, so no limit on the field can decide.

**Fix.** The recordings decide (`driver/program_weak_sites`).
1. If the fit has bent the tissue at any of a beat's sites, the beat runs with its given stimuli halved.
2. Those that then fail are doubled, and the search is made again.
3. The preference for that fit is the share of the loss that it saves, times the number of points. Under -6 it is ruled out. Otherwise the cells where the two differ by 15% lose their trust, and a factor of 1.5 near a site fails the verdict. Over 6, the stimulus is then named as too weak, and nothing has trust.

The rim and its tuned quantile are gone. On random sheets with scars, and 60 or 300 electrodes or a map, these fits were faulted for a stimulus:

| | fits | before | after |
|---|---|---|---|
| two pinned sites, one too weak | 12 | 1 | 11 |
| the same, barely sufficient but true | 12 | 2 | 3 |
| a lone pinned site, barely sufficient but true | 11 | 1 | 0 |
| a lone free site | 12 | 0 | 0 |
| a lone pinned site, far too weak | 12 | 11 | 8 |

Two of the 3 in the second row had 3 to 4% of their cells off by a factor of 1.4.

**Test.** `test_a_site_that_is_only_a_little_late_is_named`, and `sites/slightly_stronger_weak_site_still_digs_a_scar`.

**Cost.** One forward run if tissue at a site is bent. If a stimulus is also under twice its threshold, a second search, which about doubles the fit's time. Each block of a heart's fit has its own copy of the problem. A `Substitute` and a save have new fields.

**Left.** The field is as false as before. The three fits that the last row no longer names have up to 2% of their cells wrong and trusted; sound fits there have up to 4%. A second search that ends in a poor minimum clears the first.
