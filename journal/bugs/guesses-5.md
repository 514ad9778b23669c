# guesses-5: a continued fit compared guesses by their bytes in memory

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** Equal fibres in Fortran order lost the fitted ones, and a transposed field counted as the same guess.

**Cause.** The recorded hash of an array in memory has no shape, strides or type.

**Fix.** A fit also records a mark of each guess in memory, as `inputs.guesses`: its shape and its values as doubles, with named axes in order, and its place and unit if it states them. Files are compared likewise.
`inputs.hashes` is as it was, so the keys of 0.2.0 still match. A result of 0.2.0 has no mark, so its hash is tried in both orders.

**Test.** `test_a_guess_is_known_by_its_values_in_any_form`, and the case `guess_is_compared_by_its_memory`.

**Cost and what is left.** The hash of 0.2.0 can't tell a square array from its transpose, so that job is refused, and must give the field. Nor does it know the same values in another type, which count as the job's own.
