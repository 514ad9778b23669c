# connectors-5: `patient` or `date` hid the rest of its line

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `# patient=7;gain=200` needed no description. Nor did `# -ECG` or `# ECG %`.

**Cause.** The key's one word was anything without a space, and a caption lost all its marks.

**Fix.** That word may have no marks but `.`, `_` and `-`. A caption with a minus before a word, or a `%` after one, is unknown.

**Test.** `test_no_mark_hides_the_rest_of_a_title` in `tests/signals/test_described_keys.py`, and the case `patient_line_hides_a_gain`.

**Cost.** None.
