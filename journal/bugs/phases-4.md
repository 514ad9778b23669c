# phases-4: a job that continues a preview drops the filter that the fit had found

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** A gradient job that continued a preview had a loss of 0.214, for the preview's 0.000645.

**Cause.** A preview is made from the history, which had no clock and no filter of the signals.

**Fix.** The history's last row has a `fit::Recorder` for each beat with signals. A preview writes its `signal_offset`, `signal_filter` and `chest_gain`. The other offsets and gains have one best value, and are fitted again as before.

**Test.** `test_a_preview_hands_on_the_filter_and_the_clock` in `tests/outputs/test_open_doubts.py`.

**Cost.** A few numbers for each such beat in a save's record. A preview that 0.6.0 wrote still lacks them.
