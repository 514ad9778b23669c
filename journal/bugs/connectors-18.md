# connectors-18: a note among named points was skipped as a point with no time

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `CoordinateSystem = LPS,,,,` under the last point was dropped, and the site was found on the far side.

**Cause.** Only rows above the header, and those behind `#`, were heard.

**Fix.** A row with no position is a line of the title, unless its text is like a placed point's, as `P12` is like `P3`. So is a cell in a partly filled column with no heading.

**Test.** `test_a_note_among_points_is_heard` in `tests/signals/test_described_keys.py`, and the case `note_among_named_points_is_dropped`.

**Cost.** A table with a freely named point that has no position needs a description.
