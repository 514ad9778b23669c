# values-2: rows that sum up a table became electrodes, or were refused

**Found** by a model that tested the clients' answers. values-10 is the second half.

**How it showed.** Rows `min,CS1` and `mean,CS` were points. A row of sums or means with a whole id was refused. The fix of readers-3 caused both.

**Cause.** A name counted as like the others' if it was so without its digits, and any whole number counted as a name.

**Fix.** A lone row with a sure word is skipped if its numbers are the others' sums or means. A name is like the others' only if it has digits where they do and, on a lone tagged row, repeats none of them. The rest is refused, as before.

**Test.** The quick cases `summary_rows_become_electrodes` and `totals_of_ids_are_refused`.
