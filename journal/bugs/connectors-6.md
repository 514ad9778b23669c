# connectors-6: three unknown headings of positions were dropped

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `x_LPS,y_LPS,z_LPS` and `i,j,k` passed as x, y and z in mm.

**Cause.** Unknown headings were refused only from four columns on, and nothing else read them.

**Fix.** Each row above three columns of positions is heard as a title is. Where the headings have put the columns in order, the part that they share is heard.

**Test.** `test_headings_of_positions_are_heard` in `tests/signals/test_described_keys.py`, and the case `unknown_headings_of_positions_are_dropped`.

**Cost.** Such a file needs a description.
