# patches-3: a recording kept its gain in another unit

**Found** by a model working as a tester.

**How it showed.** Microvolts were fitted from memory with a gain of 1,000. The job that continued the fit stated the unit, and kept that gain.

**Cause.** Either of two hashes made a recording the same, and the older one is of its bytes alone.

**Fix.** The units of [patches-2](patches-2.md) must agree too, whichever hash matches.

**Test.** That of patches-2, and `continued_jobs/fit_from_memory_keeps_a_stale_gain`.

**Cost.** None.

**Left.** A result of 0.4.0 does not tell the unit of an array in memory.
