# caveats-15: `to-grid` joined a fold, or closed a slit

**Found** by a model, working as a tester.

**How it showed.** A tip 50 mm away along the mesh activated at 23 ms. Behind a slit of 3 mm, a node activated at 10.3 ms for 21.0.

**Cause.** Walls from `--thickness` were not checked at all. For volumes, the elements' size was added to the 4 mm of detour that pass as a rough wall.

**Fix.** A surface with a thickness is checked along its own edges, with three thicknesses of room for a crease. The elements' size no longer adds to the limit: half of the detour must remain without it.

**Test.** `test_a_short_slit_is_a_gap_and_a_notch_is_none` and `test_a_thickness_does_not_join_the_leaves_of_a_fold`; `meshes/thickness_joins_a_fold` and `meshes/short_slit_is_closed`.

**Cost.** Meshes with such slits get a finer spacing or are refused, as are folds whose leaves touch. On a human heart's surface at 0.8 mm, the check adds 1.5 s to 5.3 s.

**Separate surfaces** could still be joined by a thickness. Now only those may be that come within a cell of each other, as the layers of an atrial model do; others are a gap. `test_a_thickness_joins_only_the_surfaces_that_touch` and `meshes/thickness_joins_separate_sheets` show it.

**Left.** A notch whose way round is under about 5 mm still passes as a rough wall. A table of points does not say what is apart, so a thickness may join them.
