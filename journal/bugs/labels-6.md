# labels-6: coordinates from `meshgrid` were dropped

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** A map with `y(i, j)` that fell was mirrored: 4.6 for 0, also in 0.2.0.

**Cause.** Only coordinates of one dimension were read.

**Fix.** A place that changes along one of its edges counts as a coordinate of that axis.

**Test.** `test_coordinates_from_meshgrid_place_a_field` in `tests/python/test_side_columns.py`.

**Cost and what is left.** Coordinates that change along several axes are ignored, as for a curved sheet that was laid flat.
