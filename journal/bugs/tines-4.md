# tines-4: `held_out` takes every recorded lead if the others are NaN

**Found** by a model that tested the fix of [manuals-5](manuals-5.md), which does not reach it.

**How it shows.** A job of twelve leads with only I and II recorded is refused at `held_out = 0.2`.

**Cause.** `is_row_held_out` counts a row with no recording as one that is kept.

**Fix.** Setup, which knows the values, decides it once, and stores that in the beat: see `setup/cutters/held_out_leads`.

**Test.** `signals/held_out_takes_every_recorded_lead`.
