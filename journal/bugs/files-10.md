# files-10: surface elements and the bath were taken for tissue

**Found by** a model that reviewed the readers.

**How it showed.** Inner triangles cut cells out of a solid slab, `to-mesh` gave the bath fibres and times, and `to-grid` of a fitted mesh took the old fibres.

**Cause.** All elements were probed, and the way back knew only the grid's mask.

**Fix.** `Mesh.body` keeps the elements of the highest dimension without the bath, and only their nodes. `to-mesh` leaves the rest without values, and replaces the mesh's fibres by the fitted ones.

**Test.** `test_hexahedra_are_read_and_the_bath_stays_one` in `tests/python/test_mesh_reading.py`; the case `files/what_is_tissue`.
