# axes-1: side coordinates displaced an axis, or were still dropped

**Found** by a model that tested the fixes of pixels and readers. axes-3, -5 and -6 are the same rule's other faults.

**How it showed.** `y_from_top(y)` mirrored a field whose y ran 0, 1, 2 mm (axes-1, caused by the fix of values-6). Receivers' names lost to channels' numbers (axes-3). `y_mm(y)` beside y = 1, 2, 3 was dropped (axes-5), and so were five forms of a late clock (axes-6).

**Cause.** An axis "only counted" if it ran from 0, whatever its unit. Any place could stand for any other, and a meaning could be taken twice. Of several candidates none was used. Only known names, and no unnamed index of floats, reached the engine.

**Fix.** The rule is now `side_coordinates.cpp`. An axis counts if it has no unit and steps by 1. What stands for it has its letter, or a meaning that no other axis has. Text wins over numbers. Where there are several lists of names, each name has a word from each, so they pass in the receivers' order and are refused in another. A lone unknown coordinate is judged as a possible clock.

**Test.** The quick cases `a_side_coordinate_displaces_the_axis`, `names_lose_to_channel_numbers`, `a_maps_side_coordinates_are_still_dropped` and `a_late_clock_is_still_dropped`.

**Cost and what is left.** Joining the names was a mistake: see usage-1. An unnamed index of whole numbers along time is taken for samples.
