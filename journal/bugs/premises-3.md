# premises-3: one early annotation among time stamps undid the clock

**Found** by a model that tested the fixes of fits and models.

**How it showed.** With stamps of 1.7e12 ms and one row without, the weight was 0.059 for 0.341; with two rows, 1,460.

**Cause.** The clock was the recorded time nearest to 0, wrong ones included. Its kin: a wildly wrong time drags the first offset along, and the screening's sums of squares then lose their digits.

**Fix.** The clock is the median of a sample that depends on neither order nor blocks. If setting points aside moves an offset by over a second, the points are screened once more from there.

**Test.** `test_a_wildly_wrong_annotation_does_what_any_other_does`, and the case `one_early_time_undoes_the_clock`.

**Cost.** Such a fit screens twice in each evaluation.
