# reports-7: `to-grid` cut a tunnel behind an inner wall

**Found by** a model that went through other projects' bug reports.

**How it showed.** 728 cells behind a labelled patch were no tissue.

**Cause.** The stencil counts crossings, and only open edges were refused.

**Fix.** Edges with an odd number of faces are refused. Where SurfaceNets' `BoundaryLabels` say which faces are outer ones, only those are used, so an enclosed patch is no cavity either.

**Test.** `test_a_surface_needs_one_inside` in `tests/python/test_mesh_reading.py`; the case `files/walls_between_labels`.
