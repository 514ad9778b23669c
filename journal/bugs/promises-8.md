# promises-8: `redone_cell_steps` reported work that was never done

**Found** by a model that checked the promises.

**How it showed.** A job that computed 6,433 steps in all reported 16,998 as redone.

**Cause.** A fault is charged with all that the next epoch plans. If that had little memory and was soon replaced, the later, negative share was cut off at 0.

**Fix.** A negative share is carried back to the recoveries before it, also to those that are recorded already. `verify`, which plans one run at a time, reports what it had computed since its save.

**Test.** `LostWork.WhatAnEpochWithLittleMemoryOnlyPlannedIsNotReported`, and the case `redone_work_that_was_never_done`.

**Cost.** None.
