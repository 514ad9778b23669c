# files-6: a scale factor or a unit hid a 0 or a mark

**Found by** a model that reviewed the readers.

**How it showed.** Zero fibres in scaled integers gave the walls a direction, and -1 in microseconds passed for a time.

**Cause.** Zeros had to be exact, and marks whole numbers of ms.

**Fix.** In fibres, weights and parameters, a value within half a step of 0 is 0. `time-marks` judges in the file's unit and step (`inputs/time_numbers.hpp`). A saved job keeps the step as `stored_step`.

**Test.** `test_marks_are_judged_in_the_files_numbers` in `tests/formats/test_understood_files.py`; the case `files/scaled_marks`.

**On the way.** The first fix moved such values to 0 in every array. That changed true times near 0, so that a file differed from what nibabel or xarray reads.

**Left.** Values that the user's own code has unpacked carry no step.
