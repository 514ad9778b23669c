# files-9: `to-grid` closed narrow gaps

**Found by** a model that reviewed the readers.

**How it showed.** The far side of a slit of 0.5 mm activated at 17 ms for 94.

**Cause.** Only lost tissue was looked for.

**Fix.** `_mesh_joins.py` makes a graph of the mesh: of a volume's elements, or of a closed surface's cells without the links that cross it twice. Ten searches bound the way between the corners of each element of the grid from below. A long way, or a piece of the mesh that falls in two, lowers the spacing, and is refused in the end. Shells that cut through each other are refused.

**Test.** `test_a_slab_with_a_slit_keeps_its_volume_and_its_connections` in `tests/python/test_mesh_reading.py`; the case `meshes/narrow_gap`.

**Cost.** The real ventricles pass at their usual spacing, in 9 s for all of `to-grid`.

**Left.** The bound can miss a gap with a way round of under about 10 mm. Folds that `--thickness` joins are not looked for: no spacing parts them.
