# access-11: `Result.save` replaced the user's folder

**Found by** a model that reviewed access and limits.

**How it showed.** An empty folder of mode 700 became one of 755, and `save(".")` left the working folder deleted.

**Cause.** Python renamed its own draft over the folder, and synced nothing.

**Fix.** It publishes through the command's `Draft`.

**Test.** `test_a_result_is_saved_into_the_users_own_folder` in `tests/python/test_one_meaning.py`; the case `python/save_replaces_the_users_folder`.
