# leads-7: a gradient that finished beside a fallback lost its maps

**Found** by a model, that followed up other reviews' leads.

**How it showed.** A missing checkpoint came back while the fallback was being recorded. The job was `done`, and its maps had been freed.

**Cause.** The program ran on after the driver had asked for a record that ends the epoch. That record freed the early maps, which the result then named.

**Fix.** The driver stops the program as soon as it asks for such a record, also when it plans for larger checkpoints. As a second guard, the leader ends the epoch of a driver whose save or outcome names a freed item. The planted bug `missing-epoch-check` switches that guard off too, since it hid the bug from the simulator's audit.

**Test.** `SavedSteps.AJobDoesNothingMoreOnceItHasAskedToGoBack`, `Endings.AnOutcomeThatNamesAFreedItemIsComputedAgain`, and the case `job_finishes_beside_a_fallback`.

**Cost.** None.
