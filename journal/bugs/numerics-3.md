# numerics-3: sleeping cells that fire by themselves got no time

**Found** by a model, in a review of the numerics.

**How it showed.** With extreme parameters of ten Tusscher's that may sleep, 2,360 of 3,000 cells had no time. The dense run gave them all one.

**Cause.** Sleepers follow one resting cell, and nothing looked whether that cell fires.

**Fix.** It is a checked premise: if that cell goes a quarter of the way to the threshold, the beat is run densely. It needs no list of safe parameters, and covers plug-ins.

**Test.** `test_cells_that_fire_by_themselves_have_times`, and the case `sleepers_miss_their_own_upstroke`.

**Cost.** Such a beat is run twice.
