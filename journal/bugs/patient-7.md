# patient-7: a given fast layer is taken for another anisotropy

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** A fit whose speeds were within 3.1% of the truth failed its verdict, and had no trust.

**Cause.** The test of the field took the conductivity itself, with the layer that the job had given.

**Fix.** It takes a fitted conductivity over the job's own first guess, for the verdict and for the samples' anisotropy. The case now has a median trust of 0.93.

**Test.** `test_a_given_fast_layer_is_not_taken_for_another_anisotropy` in `tests/outputs/test_open_doubts.py`.

**Cost.** A job that gives an earlier fit's field as its own guess vouches for that field's pattern. One that uses `continue_from` does not.
