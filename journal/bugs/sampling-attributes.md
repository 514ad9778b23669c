# sampling-attributes: an attribute `dt` or `rate` was ignored

**Found** by a model working as a tester.

**How it showed.** A recording with `rate = 500` was laid at the job's 1 ms, with no word.

**Cause.** Only the names that surely give a sampling rate were read.

**Fix.** `dt`, `rate`, `frame_rate` and `sampling_interval` are weighed as the same words in a title are.

**Test.** `test_an_attribute_that_may_be_the_sampling_is_heard`.

**Cost.** A `dt` that is some simulation's step, and not the samples' interval, needs `clock` accepted unless the array has an axis of times.
