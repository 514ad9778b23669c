# slots-3: with a speck of tissue, one slow write stopped a fit's saves

**Found** by a model that tested the fixes of stages-1 to -4.

**How it showed.** Disks were slow for seconds in a fit's first gradient, and its third had no save.

**Cause.** The beat after a slow save could afford none, so the figure was never measured again.

**Fix.** A long pass has at least one.

**Test.** `UnsavedStretches.AnIslandIsSavedAgainOnceSlowDisksHaveRecovered`, and the case `one_slow_write_stops_the_saves`.

**Cost and what is left.** The beat after the slow write has only that one in each pass.
