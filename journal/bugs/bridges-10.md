# bridges-10: after an upgrade, a key took another job with arrays in memory for its own

**Found** by a model that worked as a tester.

**How it showed.** The electrodes came again, described as being in cm. The key gave the first job's signals.

**Cause.** The hash of an array in memory has only its bytes, and only the cut inputs were compared beside it.

**Fix.** If any array is in memory, the receivers, electrodes, wavelets and leads are compared too.

**Test.** `Source.ElectrodesInMemoryCountByTheirPlaces`, and the case `old_key_ignores_a_description_in_memory`.

**Cost.** None.
