# smoother-1: a flipped bit made the smoother read beyond its vector

**Found** by the address sanitizer, in `RegisterFlips.AreCaughtInAFitsFieldsAndHistory`, which is also its test.

**Cause.** The smoother's links hold indices, and their parity is checked only after a sweep has used them.

**Fix.** An index is held within the vector, so the sweep ends and the check finds the flip.

**Cost.** One comparison for each link. It was not timed.
