# dials-6: a hole of bath near a seam makes `to-grid` refuse a sound surface

**Found** by a model that tested the fix of [stitches-4](stitches-4.md), which does not reach it.

**How it showed.** Two halves touch without sharing nodes, and a hole of bath lies 2 mm from that seam. `to-grid` said that the grid closes a gap. 0.4.0 took the mesh.

**Cause.** `_mesh_joins.py` counted any bath within the thickness and three cells of a joint as lying between its pieces.

**Fix.** A stretch of that bath no longer counts if it comes within two cells of one piece alone. It then lies inside that piece, where the check of detours judges it.

**Test.** `meshes/hole_beside_a_seam_is_refused`, which is now in the quick set. Eight lines of bath within 1.5 mm of the seam were refused, or made the front go round.

**Left.** A hole within two cells of the seam is still refused, since it may run along it.
