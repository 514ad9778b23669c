# reported-10: a volume mesh lost the labels of its outer faces

**Found** in 0.6.0 by a model that worked as a tester. Gmsh's physical groups were refused as absent.

**Cause.** The faces were dropped before the labels were read.

**Fix.** Each part of the surface that lies in a listed face takes that face's label.

**Tests.** `test_a_volumes_listed_faces_have_their_own_labels` in `tests/python/test_heart.py`, and the case `meshes/labels_of_outer_faces_are_dropped`.
