# public-8: a cell that the trial failed to excite was refused as never repolarising

**Found** by a model that tested published cell models.

**How it showed.** Gokhale's cell peaked at -42 mV, and was said not to repolarise within 1,500 ms.

**Cause.** The trial gave a fixed charge, much of which this cell's own currents took.

**Fix.** If the voltage has not passed -30 mV after 10 ms, the trial starts again with half as much more charge. A cell that 30 times the charge leaves unexcited is refused for that.

**Test.** `tests/models/test_cellml_traps.py`, on a small cell. Gokhale's own file was not tried again.

**Cost.** None.
