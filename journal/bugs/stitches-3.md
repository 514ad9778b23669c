# stitches-3: a copied final state is doubted

**Found** by a model working as a tester.

**How it showed.** The `final_state()` of a run in m/s raised `rested-velocity` once it had been pickled or deep-copied.

**Cause.** Since [margins-5](margins-5.md), such a state was known by its very arrays. For a copy, [columns-4](columns-4.md) stood.

**Fix, of a part.** The process that took the state also knows it by its arrays' hashes.

**Test.** `test_a_final_state_goes_on_in_the_velocities_that_made_it`, and `continued_jobs/copied_final_state_is_refused`. Both failed before.

**Cost.** Such a state is hashed when it is taken, and a copy when a job is made of it.

**Still open.** Another process doubts it: `continued_jobs/final_state_in_another_process_is_refused`. A pickled `Job` or `Result` carries the mark.
A plain `dict` of plain arrays has no place for one. A subclass of `dict` is a leaf to JAX, `np.save` warns of a dtype's metadata, and marked keys would pass with any values.
