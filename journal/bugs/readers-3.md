# readers-3: a tag dropped electrodes

**Found by** a model that tested the readers' fixes.

**How it showed.** Rows with `avg` in a first column of tags were skipped with no note, and `Max dV/dt` got a table refused.

**Cause.** The rule for summary rows judged each row's first word alone.

**Fix.** `Summaries` in `point_rows.cpp` sees the whole table. A row with a position and a name like the others' is a point, and so are tagged rows with nothing to sum up. A row with a position is skipped only if it has no name and its word occurs once. The rest is refused.

**Test.** `tagged` in `tests/formats/test_understood_tables.py`; the case `files/a_tag_drops_electrodes`.

**Cost and what is left.** One more pass over the rows. Repeated subtotals with positions are now refused, since they look like tags. A single unnamed point tagged `avg` is still taken for a summary.
