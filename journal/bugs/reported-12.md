# reported-12: labels that nibabel had scaled were "no labels"

**Found** in 0.6.0 by a model that worked as a tester. 200 came back as 199.987.

**Cause.** Values had to be within 0.01 of whole numbers, whatever the file's step.

**Fix.** Half of the stored step is allowed too.

**Tests.** `test_labels_that_were_scaled_into_whole_numbers_are_labels` in `tests/python/test_heart.py`, and the case `patients/scaled_labels_are_no_labels`.
