# dials-6: a hole of bath near a seam makes `to-grid` refuse a sound surface

**Open.** **Found** by a model that tested the fix of [stitches-4](stitches-4.md), which does not reach it.

**How it shows.** Two halves touch without sharing nodes, and a hole of bath lies 2 mm from that seam. `to-grid` says that the grid closes a gap. 0.4.0 took the mesh.

**Cause.** `_mesh_joins.py` counts any bath within the thickness and three cells of a joint as lying between its pieces.

**Not tried.** Counting only bath that touches both pieces, or the joint.

**Test.** `meshes/hole_beside_a_seam_is_refused`.
