# readers-4: a DataFrame's named index was dropped, unless it had one of a few names

**Found by** a model that tested the fixes of the readers. No release had it.

**How it showed.** An index `Time (ms)` lost its clock, one of integer ids its order, and a map pivoted on `y (mm)` was transposed.

**Cause.** callers-4's fix made the index an axis, and an axis with an unknown name was ignored.

**Fix.** An axis's name may carry its unit, and whole numbers along an axis of ids are names. Another named index of numbers is refused, unless it only counts.

**Test.** The quick case `files/a_named_index_is_dropped`.
