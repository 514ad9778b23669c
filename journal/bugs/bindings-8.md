# bindings-8: a flipped lead field oriented no plain array

**Found** by a model working as a tester.

**How it showed.** Beside a lead field whose x axis fell, a plain `sigma_l` in the same order was read mirrored, with no doubt. The signal was 60% off.

**Cause.** Plain arrays are compared with the images opened so far, and lead fields were opened after the parameters. `replace` did not keep them either.

**Fix.** `find_grid` opens them with all other images, and `replace` keeps them. They still place no grid.

**Test.** `test_a_flipped_lead_field_puts_plain_arrays_in_doubt`.

**Cost.** Such a job raises `orientation`. The file of a replaced lead field must be kept, like any replaced image's.
