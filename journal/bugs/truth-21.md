# truth-21: a missed site leaves a few false cells trusted

**Found** by a model, as what is left of [truth-3](truth-3.md). It is open.

**How it shows.** The verdict names the fast patch that stands for the site. In 1 of 14 sheets, 3% of the cells stay trusted at 1.20 to 1.27 of the truth. The other 13 have under 0.5%.

**Cause.** The fit also quickens tissue beyond the 3 mm round the patch whose trust is halved.

**Not tried.** A second search with a site in the patch would cure it, and needs a spare source in every fit. A wider margin would be fitted to this one sheet.

**Test.** The case `missed_site_leaves_false_cells_trusted`, which is expected to fail.
