# labels-9: `replace` forgot an image whose file was away just then

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** A plain array beside it was then read mirrored. The fix of readers-5 caused it.

**Cause.** A missing file was taken for a mistyped name.

**Fix.** A job remembers which of its images were there when it was made.

**Test.** `test_replace_keeps_an_image_that_has_gone_meanwhile` in `tests/python/test_side_columns.py`.
