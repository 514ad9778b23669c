# values-8: a table's row lost its units and order as a position

**Found** by a model that tested the clients' answers.

**How it showed.** A `center` under the headings `x (cm)` was taken in mm, and under `y (mm)`, `x (mm)` swapped.

**Cause.** A component's label had to end in its letter.

**Fix.** Labels are read as axes' names are, with their unit. Units that differ are refused.

**Test.** The quick case `a_row_loses_its_units_as_a_position`.
