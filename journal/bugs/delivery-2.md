# delivery-2: a future could not be pickled once its job's mapped input had been saved again

**Found by** a model that tested the fixes of the client. No release had it.

**How it showed.** In a sweep that saves each recording under one name, pickling an earlier future or its result raised `BadInputError`.

**Cause.** Futures keep their inputs since clients-13, and since clients-2 a changed input refused to be pickled.

**Fix.** The pickle leaves such values out, and only a use of that input is refused.

**Test.** `test_a_mapped_array_that_changes_is_refused`; the case `python/future_needs_its_mapped_input`.
