# manuals-5: `held_out = 0.2` held out all of one or two leads

**Found** by a model working as a tester.

**How it showed.** A fit to a map and one or two leads was refused, since no lead was left to fit.

**Cause.** Each row is drawn alone, and with the seed 0 the rows 0 and 1 both draw under 0.2.

**Fix.** If the draw takes all of a beat's leads, or all of its traces, none of them is held out (`is_row_held_out`). Every such job was refused before, so no other changes.

**Test.** `test_no_lead_is_held_out_if_all_would_be`, and `signals/a_fifth_held_out_is_every_lead`.

**Cost.** None.

**Left.** A job is still refused if the rows that are left have only NaN or zeros.
