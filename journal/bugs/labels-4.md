# labels-4: points and summaries were still taken for each other

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** A mean that was rounded to one decimal was fitted as a point. A lone point tagged `avg` was skipped, and so were rows between ditto marks if the first row was short. A point called `LV max` was refused.

**Cause.** Sums were compared to 0.5%, whatever their digits, and the other rules did not look at the numbers.

**Fix.** The comparison allows for the written digits. A lone summary among the points must sum up those above. A name with `max` or `min` is a point's if it has a number that no other row has. A quoted cell of several rows that ends in the delimiter is refused.

**Test.** `test_numbers_tell_a_summary_from_a_point` in `tests/python/test_side_columns.py`.

**Cost and what is left.** A first or last row that is tagged `avg`, and has no name, is still skipped.
