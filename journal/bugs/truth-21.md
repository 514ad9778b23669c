# truth-21: a missed site left a few false cells trusted

**Open.** **Found** by a model, as what was left of [truth-3](truth-3.md).

**How it showed.** The verdict named the fast patch that stands for the site. But in 3 of 160 such sheets, over 1% of the cells were false and trusted, at 1.20 to 1.27 of the truth in the case.

**Cause.** Total variation would rather draw a fast patch on as a plateau than end it. In the worst sheets this wake ran from the patch to the grid's edge, beyond the 3 mm whose trust was halved.

**A fix that was undone.** In da0a07f5 the trust is also halved in the tissue within about 10 mm of the patch that conducts over 1.1 times as well as the rest. A wider margin alone would have taken the sound tissue's trust too.

| 160 uniform sheets with a missed site, 100 to 400 points | before | after |
|---|---|---|
| sheets with over 1% of false, trusted cells | 3 | 0 |
| the worst share | 2.6% | 0.25% |
| true, trusted cells, on average | 21.2% | 20.8% |

The limits were not tuned: these are the first that were tried, after a look at the worst of these sheets.

**Why it was undone.** A prediction's interval in `test_an_interval_holds_the_times_though_graded_tissue_hides_wrong_fibres` then held 61% of its times, for 83%. By reading, the samples' detail is weighed by the trust, so less trust can narrow them. That is the worse bug. Measure the detail before the checks lower the trust, and then take the fix again.

**Case.** `sites/missed_site_leaves_false_cells_trusted`.
