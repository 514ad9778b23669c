# axes-2: pandas' row numbers were taken for receivers' ids

**Found** by a model that tested the fixes of pixels and readers.

**How it showed.** After `.iloc[1:]` on both frames, the traces were shuffled. The fix of values-4 caused it.

**Cause.** Any unnamed whole numbers but 0, 1, 2 were taken for ids.

**Fix.** They may be either. The order stays, unless the receivers have those names in another order, which is refused.

**Test.** The quick case `row_numbers_are_taken_for_ids`.
