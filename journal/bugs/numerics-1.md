# numerics-1: ten Tusscher's gradient was up to 8% too large

**Found** by a model, in a review of the numerics.

**How it showed.** Against differences of 0.5%, the slope of a time of 83 ms was 5 to 8% off. Only differences of 1e-9 agreed.

**Cause.** The published rates of `h` and `j` jump at -40 mV. So the loss was a staircase, and the gradient the slope of one tread.

**Fix.** Two cubic terms within 5 mV of it, each with a mean of 0, make the rates and their slopes continuous. The reviewer had found that closing the jump alone leaves a scatter of 1%. The model's version is 4.

**Test.** `tests/models/test_long_differences.py` holds each cardiac model to differences of 0.5%. In the case `ten_tusscher_gradient_is_biased` the mean error is now -0.3%.

**Cost.** Times move by about 1e-4 ms. The terms are in the table of rates, so a step costs the same.
