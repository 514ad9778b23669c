# known-12: `held_out_0` was in no list

**Found** by a model, in a review of the manual's limits.

**How it showed.** `outputs` and Python's `Result` lacked an array that the folder had.

**Cause.** It was written outside `arrays_of`.

**Fix.** It is one of those, with no part in the digest. If its recording is lost, it leaves the list too.

**Test.** `test_what_a_map_held_out_is_an_output`, and the case `held_out_is_no_output`.

**Cost.** Python fetches such a map once more.
