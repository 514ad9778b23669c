# labels-1: traces went to the wrong receivers if their names were in another column

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** With the names under `site`, `lead` or `Electrode name`, in a second level of the index, or beside a column `id`, the recording's headings were ignored: a loss of 0.019 for 0. Ids from 0 were also dropped beside `name(channel)`. 0.2.0 did the same.

**Cause.** Only one column, from a list of six headings, could name the receivers.

**Fix.** Every unused column that tells the rows apart is compared with the headings. Text that matches gives the order. Numbers that match in another order are refused, since they may count something else. A frame's whole index is among its columns.

**Test.** `test_any_column_may_name_the_receivers` in `tests/python/test_side_columns.py`.
