# headings-10: sound labels and axes were refused

**Found** by a model, working as a tester.

**How it showed.** Axes such as `x (mm from apex)` were refused. So are traces in the receivers' order with the labels `CS 3`, `CS 4`, `His 1` and `RV 2`, beside the ids 1 to 4.

**Cause.** Remarks were read as units or directions, and any number in a label may be a receiver's id.

**Fix.** 4fafbbb mended the axes. Numbers that start again within the labels no longer count as ids.

**Test.** `headings/remarks_refuse_sound_arrays`.

**Cost.** None.

**Settled** by [the rule for labels](../labels-rule.md): ids that count 1, 2, 3, ... are no names, so only one side has names, and the traces keep their order.
The same input could mean those ids, which is why 0.3.0 refused it. That holds only where a catheter's poles stand together. `E3, E1, E2`, `3-CS, 1-RV, 2-His` and `His 2, CS 1, RV 3` are still refused.
So are headings whose numbers are just those ids in another order. As a further coordinate they are taken in order, which is the open bug labels-17.
