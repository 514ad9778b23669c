# H8: `verify` missed a jump that only a field's values have

**Found** by a model that read the code, and then reproduced.

**How it showed.** A plug-in's rate jumps by a parameter whose default is 0. With 0.1 as a number, `verify` failed it. With 0.1 in most of a field, it passed.

**Cause.** The search for jumps gave every field its default value.

**Fix.** It also tries each field's largest and least magnitudes, with each sign that the parameter allows.

**Test.** `test_so_does_one_that_only_a_part_of_a_field_has`.

**Cost.** For each field of the cell model, one short stage and up to four more searches in one cell.

**Left.** As the manual says, it looks in one excited cell. A jump is missed if it takes a neighbour's load, or two fields off their defaults at once. Neither was reproduced.
