# caveats-7: points marked `faulty`, or not `approved`, were fitted as a scar

**Found** by a model, working as a tester.

**How it showed.** 32 late points of 300 were flagged, and 10% of uniform tissue came out over 20% off and trusted.

**Cause.** Flags were known by lists of words, and any other column was unused.

**Fix.** The default is turned round. A column or coordinate of marks raises `unknown-flags`, unless its heading describes the point, as `scar` does. That holds for tables of points, receivers and ECG electrodes, for coordinates of maps and traces, and for ancillary variables.

**Test.** `test_marks_under_an_unknown_heading_are_a_doubt` in `tests/signals/test_lead_statements.py`, and `fits/plainly_rejected_points_are_fitted`.

**Cost.** A harmless column of 0 and 1 under an unknown heading needs the doubt accepted.

**Remarks.** Free text was still judged by known words alone. A remark that only some points have now counts as a column of marks under that remark, and so is a doubt unless its words describe a point. That costs a doubt for harmless comments. The same test shows it, and `files/remark_of_unknown_words_is_passed_over`.
