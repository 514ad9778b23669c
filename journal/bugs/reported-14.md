# reported-14: a mesh with one array was asked which to use

**Found** in 0.6.0 by a model that worked as a tester. The second was `vtkOriginalPointIds`.

**Cause.** VTK's filters add arrays of their own.

**Fix.** The arrays are those of the file as it was read.

**Tests.** `test_a_volumes_listed_faces_have_their_own_labels` in `tests/python/test_heart.py`, and the case `meshes/unused_node_adds_an_array`.
