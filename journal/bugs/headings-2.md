# headings-2: labels of traces were outvoted or ignored (also headings-5, -6 and -7)

**Found** by a model that tested the readers' fixes.

**How it showed.** Traces went to the wrong receivers, with a loss of 0.06 to 0.08 for 0. headings-2: `reference(channel)` outvoted matching channel numbers. headings-5: a catheter and a pole named each trace. headings-6 and -7: the receivers' numbers stood in another column, or behind `ch`.

**Cause.** Text was taken without a look at the numbers, which the fix of usage-1 caused. Whole numbers were never joined to a catheter's name, and a recording's numbers were compared only with the column of names.

**Fix.** Two orders are refused. Names match without their spaces, `-` and `_`, and two neighbouring lists that differ only together are joined, on both sides. A recording's numbers that are those of any column in another order are refused.

**Test.** The cases `side_text_outvotes_the_ids`, `catheter_and_pole_shuffle_the_traces`, `channel_map_is_ignored` and `ids_in_another_column_are_dropped`, which always run.

**Cost and what is left.** Numbers that match a column by chance, as a sorted table's index may, are refused. pandas' default column numbers are still compared only with the names. Traces are not compared with the receivers' places.
