# values-7: a pickled job forgot a flipped image

**Found** by a model that tested the clients' answers.

**How it showed.** After pickle, `replace` with a new mask mirrored a plain array. The fix of readers-5 caused it.

**Cause.** Whether a field stays was told by identity in the new job, which copies unpickled arrays since they are writable.

**Fix.** It is told from the merged keys, before they are copied.

**Test.** The quick case `a_pickled_job_forgets_a_flipped_image`.
