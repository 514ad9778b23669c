# numerics-7, hints-13: `verify` failed sound jobs, and passed a wrong sign

**Found** by a model, in a review of the numerics (numerics-7), and by another that followed up leads (hints-13).

**How it showed.** About 1 in 100 sound jobs failed the Taylor test, and so did one near a perfect fit. A gradient of the wrong sign passed beside one that was far larger.

**Cause.** The test took one one-sided step, which a kink of the loss can spoil. It moved all parameters at once, and allowed 1e-5 of their whole slope.

**Fix.** Each array moves by itself. Central differences are taken at up to six short steps, until one agrees to 1e-5, or to the loss's rounding if that is more. An array with a small slope gets longer steps. A central difference is exact for a square, so a job near a perfect fit needs no cotangent in place of its recording.

**Test.** `tests/models/test_verify.py`, and the cases `verify_fails_plain_sheets` and `verify_passes_a_wrong_slope`.

**Cost.** Two forward runs for each differentiated array, where there were two in all.
