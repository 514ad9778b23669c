# notebooks-8: a prediction mirrored its fit's mask

**Found** by a model working as a tester.

**How it showed.** Only a flipped recording showed how a plain mask lay. A prediction without that recording was refused, for tissue in which the fit had no values.

**Cause.** Nothing in the prediction was flipped, so the mask was taken in the grid's order.

**Fix.** A fit records which recordings oriented a plain array. A job that continues it hears those files, as it does an image that `replace` took out.

**Test.** `test_a_mask_stays_where_the_fits_recording_showed_it_to_lie`, and `continued_jobs/prediction_mirrors_the_fits_mask`.

**Cost.** Such a prediction reads the recording, and may doubt how a new plain array lies.

**Left.** If that file is gone, the refusal is as before.
