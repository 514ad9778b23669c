# hints-8: `to-grid` took ids for x

**Found by** a model that followed up earlier hints.

**How it showed.** A sheet of 20 x 9 mm became 100 x 23 x 12.

**Cause.** The binding took the first three columns of any table.

**Fix.** `timed_points` refuses an unknown header, a first column that counts up, and a cut-off table, and applies the headings' unit.

**Test.** `test_a_table_of_points_is_understood_or_refused` in `tests/python/test_mesh_reading.py`; the case `meshes/to_grid_takes_ids_for_x`.
