# stitches-4: a speck of bath refused a seam

**Found** by a model working as a tester.

**How it showed.** `to-grid` refused a surface with a bath if its parts touched without sharing nodes.

**Cause.** Since [margins-4](margins-4.md), no two pieces could be joined in a mesh that had any bath.

**Fix.** That now holds only where an element of the bath lies within the thickness and three cells of the joint. Elsewhere pieces that touch are joined, as without a bath.
Asking only whether the bath had parted the two pieces would have let a bath that runs along a seam conduct.

**Test.** `meshes/speck_of_bath_refuses_a_seam`, which failed before, and `meshes/bath_along_a_seam_conducts`. Both are in the quick set.

**Cost.** None.

**Left.** A bath that comes so near a seam still needs `thin-tissue` accepted, or a grid that keeps the gap.
