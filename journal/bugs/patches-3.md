# patches-3: fit from memory keeps a stale gain

**Found** by a model working as a tester. It is open.

**How it showed.** A recording that was fitted from memory keeps its gain after `:unit` is added to its saved file.

**Test.** `patches/fit_from_memory_keeps_a_stale_gain`, which is expected to fail.
