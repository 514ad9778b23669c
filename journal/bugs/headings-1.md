# headings-1: a narrow mask in a wide sheet made `velocity_t` 28% too fast

**Found** by a model that tested the fixes of guesses-2, -4 and -5.

**How it showed.** A strip of 6 mm in 256 rows, with a spacing of 1 mm along z, where the sheet has one cell, conducted at 0.28 m/s for 0.22.

**Cause.** The fix of guesses-4 took the tissue's extent from 16 sampled rows. Only one hit the strip, so it seemed as thin as the sheet, and the front was tuned along z.

**Fix.** The extent is that of the whole mask, the directions are ranked by it, and an axis of one cell comes last.

**Test.** `test_a_narrow_mask_in_a_wide_sheet_is_tuned_within_it`, and the case `narrow_mask_is_tuned_out_of_the_sheet`.

**Cost and what is left.** A job with velocities reads its mask once more. An oblique thin wall still counts by its box.
