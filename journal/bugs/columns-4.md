# columns-4: S1-S2 in m/s was refused, or ran in other tissue

**Found** by a model working as a tester.

**How it showed.** With `initial=first.final_state()`, an S2 at 600 ms got higher conductivities, and one at 400 ms was refused. A fit with `initial_from` and its prediction were 0.69 ms apart (columns-5). The first fix of [clinic-8](clinic-8.md) caused both.

**Cause.** Velocities were converted for the beat's initial state, with exceptions by key and by kind of job.

**Fix.** They are always converted for rested cells.

**Test.** `test_tired_cells_are_doubted_and_change_no_conductivity`, and `continued_jobs/fit_of_a_premature_beat_is_not_repeated`.

**Cost.** None.

**Through `initial`,** such an S2 still raised `rested-velocity`, since plain arrays do not say what made them. `final_state()` of a run in m/s now notes its arrays, and the doubt is then a note, as with `initial_from`. `test_a_final_state_goes_on_in_the_velocities_that_made_it` and `python/final_state_in_python_changes_the_tissue` show it.
