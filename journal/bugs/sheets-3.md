# sheets-3: channels and labels that agreed were refused

**Found** by a model, working as a tester.

**How it showed.** Both lists gave one order, and the job was told to rename a column.

**Cause.** The check of the second list, from 4fafbbb, refused numbers in any order but the table's.

**Fix.** It is skipped if a column of the table gives the order that was found.

**Test.** The quick case `agreeing_channels_and_labels_are_refused`.

**Cost.** None.
