# notebooks-10: an entering front's own map was refused for its clock

**Found** by a model working as a tester.

**How it showed.** A front from 10 mm outside raised the doubt `clock`. 0.4.0 has it.

**Cause.** The earliest possible arrival counted the way outside the grid, though `start` is the time of entry.

**Fix.** That way is left out.

**Test.** `test_an_entering_fronts_own_map_has_the_right_clock`.

**Cost.** None known.

**Left,** by reading: the latest possible arrival still counts it, so a clock that is a little late raises no doubt.
