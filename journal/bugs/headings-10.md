# headings-10: sound labels and axes were refused

**Found** by a model, working as a tester.

**How it showed.** Axes such as `x (mm from apex)` were refused. So are traces in the receivers' order with the labels `CS 3`, `CS 4`, `His 1` and `RV 2`, beside the ids 1 to 4.

**Cause.** Remarks were read as units or directions, and any number in a label may be a receiver's id.

**Fix.** 4fafbbb mended the axes. Numbers that start again within the labels no longer count as ids.

**Test.** `headings/remarks_refuse_sound_arrays`, which is still expected to fail.

**Cost.** None.

**Left.** The case's labels hold each id once, in another order. The same input could mean those ids, and ignoring them would then shuffle the traces in silence. So it stays refused, and dropping the labels cures it.
