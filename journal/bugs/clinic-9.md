# clinic-9: a patch of `tau_close` that no fit resolves was trusted

**Found** by a model working as a tester.

**How it showed.** A patch of 6 mm and 75 ms came out as 138 ms, at a trust of 0.997.

**Cause.** A probe rates a patch with its surroundings held. Neighbours repolarise together, so a wide, shallow dip does nearly the same.

**Fix.** The probes also sum the part of the slopes that a blur of 2 mm takes away. The half of the trust that comes from nearness is multiplied by the square of how well that part shows. The patch now has 0.77.

A first version rated only that part. A patch of 16 mm, which is found, then had 0.44, and the report would have greyed it. Now it has 0.59.

**Test.** `test_a_patch_that_the_coupling_hides_is_not_trusted`, and `durations/unresolved_tau_close_is_trusted`.

**Cost.** A blur and a saved register for each such field. Trust does not know the truth, so sparse durations over smooth tissue also fall from 1 to between 0.55 and 0.9. Maps keep theirs.
