# desks-9: a pixel of durations counted once for each cell under it

**Found** by a tester (a model). With pixels of 3 x 3 cells, the true model's residuals showed "a pattern", trust was too high, intervals were too narrow, and held-out pixels were also fitted.

**Cause.** Only activation times were taken at their pixels' centres. A map of repolarisation was resampled, and each cell became a point.

**Fix.** A fit turns such a map into electrodes when it is prepared (`pixels_as_electrodes`), at the centres that activation times use. So the loss, the screen, the trust and the error bars need to know nothing of it, and no format changes.

**Test.** `test_each_pixel_is_one_electrode` in `tests/outputs/test_duration_fits.py`, and the case `durations/pixels_of_durations_count_many_times`.

**Cost.** The result names these pixels by number and place, and the report draws them as points, not as a map. They are held out by that number, so not together with the same pixels of an activation map, unless `held_out_patch` is set. The client holds all of them in memory at once.
