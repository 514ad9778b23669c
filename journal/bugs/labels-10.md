# labels-10: a folder's name was taken for an array's name or option

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** A result that was saved under `a.h5:b` or `c:unit=s` had a `job.json` that was refused.

**Cause.** The whole path was parsed.

**Fix.** The part that is an existing folder is not.

**Test.** `test_a_folders_name_holds_no_option` in `tests/python/test_side_columns.py`.
