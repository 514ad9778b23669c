# axes-9: a pivot table's row `All` became an electrode

**Found** by a model that tested the fixes of pixels and readers.

**How it showed.** The margin of `pivot_table(margins=True)` was fitted as a point.

**Cause.** `All` was no word for a summary.

**Fix.** A row `All` or `Overall` is skipped if its numbers are the others' sums or means.

**Test.** The quick case `a_pivots_margin_becomes_an_electrode`.
