# headings-10: sound labels and axes were refused

**Found** by a model, working as a tester.

**How it showed.** Axes such as `x (mm from apex)` were refused. So are traces in the receivers' order with the labels `CS 3`, `CS 4`, `His 1` and `RV 2`, beside the ids 1 to 4.

**Cause.** Remarks were read as units or directions, and any number in a label may be a receiver's id.

**Fix.** 4fafbbb mended the axes. Numbers that start again within the labels no longer count as ids.

**Test.** `files/remarks_refuse_sound_arrays`.

**Cost.** None.

**Left.** [The rule for labels](../labels-rule.md) at first took those traces in order, which caused [labels-17](labels-17.md). The input is ambiguous, and is refused again. `files/ids_in_labels_pass_for_poles` gives the same labels and ids with the traces in another order, so no reader can satisfy both cases.
