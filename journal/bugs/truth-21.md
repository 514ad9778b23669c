# truth-21: a missed site left a few false cells trusted

**Found** by a model, as what was left of [truth-3](truth-3.md).

**How it showed.** The verdict named the fast patch that stands for the site. But in 3 of 160 such sheets, over 1% of the cells were false and trusted, at 1.20 to 1.27 of the truth in the case.

**Cause.** Total variation would rather draw a fast patch on as a plateau than end it. In the worst sheets this wake ran from the patch to the grid's edge, beyond the 3 mm whose trust was halved.

**Fix.** The trust is also halved in the tissue within about 10 mm of the patch that conducts over 1.1 times as well as the rest. A wider margin alone would have taken the sound tissue's trust too.

| 160 uniform sheets with a missed site, 100 to 400 points | before | after |
|---|---|---|
| sheets with over 1% of false, trusted cells | 3 | 0 |
| the worst share | 2.6% | 0.25% |
| true, trusted cells, on average | 21.2% | 20.8% |

The limits were not tuned: these are the first that were tried, after a look at the worst of these sheets.

**Test.** `test_the_fast_wake_of_a_missed_site_is_not_trusted`, and the case `missed_site_leaves_false_cells_trusted`.

**Cost.** A fit that has such a patch takes one more wide blur, and no run. Other fits are unchanged.

**Left.** The fit still does not find the site. The 0.25% are four cells of a slow flank beside the patch.
