# files-14: openCARP's hexahedra were not read

**Found by** a model that reviewed the readers.

**How it showed.** A solid slab was refused as thin walls.

**Cause.** openCARP lists the two faces in opposite senses, and VTK in one.

**Fix.** An element whose faces' normals oppose is put in VTK's order.

**Test.** `test_hexahedra_are_read_and_the_bath_stays_one` in `tests/python/test_mesh_reading.py`; the case `meshes/carp_hexahedra`.
