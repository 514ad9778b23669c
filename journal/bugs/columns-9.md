# columns-9: a recording with a new unit kept the old gain

**Found** by a model working as a tester.

**How it showed.** After `:unit=uV` was added, the gain stayed 1,000. The fix of [caveats-14](caveats-14.md) caused it.

**Cause.** The hash was of the stored numbers alone.

**Fix.** It includes the unit, the headings, the title and the axes.

**Test.** `test_the_same_numbers_in_another_unit_are_another_recording`.

**Cost.** None.

**Left,** as in 0.4.0: sorted rows, reordered columns or converted units make another recording, with a note. An array that was in memory still matches its saved file under any `:unit`.
