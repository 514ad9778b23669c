# callers-1: a map of one face of a slab was compared with the opposite face

**Found by** a model that tested the clients and connectors.

**How it showed.** `lat.isel(z=-1)` had a loss of 0.91 against its own job.

**Cause.** A scalar coordinate was dropped, and a missing axis was put at the grid's origin.

**Fix.** Where the grid has several cells along that axis, the scalar coordinate places the layer, also in a file. Without one the image is refused. On a sheet it is ignored, as before.

**Test.** `test_a_slice_lies_on_its_own_layer` in `tests/python/test_one_meaning.py`; the case `meshes/surface_map_goes_to_the_other_face`.
