# clinic-7: smoothed signals never converged

**Found** by a model working as a tester.

**How it showed.** With `signal_smoothing`, white noise was called a pattern.

**Cause.** The residual was correlated after it had been smoothed.

**Fix.** The verdict and `signal_correlation` take the residual before smoothing. The regulariser's weight keeps the smoothed one, so no field changes.

**Test.** `test_smoothing_does_not_make_white_noise_a_pattern`, and `signals/smoothed_signals_never_converge`.

**Cost.** A beat's saved findings have two more fields. Older ones are judged as before.

**Left.** Noise that the recorder itself has filtered still counts as a pattern.
