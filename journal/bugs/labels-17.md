# labels-17: ids in labels passed for poles

**Found** by a model that tested [the rule for labels](../labels-rule.md). That rule's answer to [headings-10](headings-10.md) caused it, so no release has it.

**How it showed.** Traces with a further coordinate `CS 3, CS 4, His 1, RV 2` kept their order beside receivers with the ids 1 to 4, with exit code 0, though the numbers were those ids.

**Fix.** Any list of labels whose numbers are the receivers' ids in another order is refused, and not only the headings.

**Test.** `files/ids_in_labels_pass_for_poles`.

**Cost.** headings-10 is open again.
