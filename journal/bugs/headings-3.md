# headings-3: places beside an axis were dropped (also headings-4 and -9)

**Found** by a model that tested the readers' fixes.

**How it showed.** A map with `y(row)` was mirrored beside other labels or a `z(row)`, and one whose `meshgrid` had rounding error was transposed. Electrodes lost `valid(n)` if `name(column)` headed their columns.

**Cause.** Labels came before a place, two places cancelled each other, a mesh had to be exactly constant, and a list of points was known only by its axis's own labels.

**Fix.** If another axis has a place too, the array is an image, and a place comes first; two are refused. A mesh may vary by 1e-5 of its span along its other axes. A list of points is known by the labels that count.

**Test.** The cases `side_text_still_mirrors_a_map`, `flags_are_dropped_beside_side_headings` and `rounded_meshgrid_turns_a_map`, which always run. No test has such a mesh in a netCDF file.

**Cost and what is left.** A mesh that is truly rotated is still dropped.
