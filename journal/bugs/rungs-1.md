# rungs-1: a late activation spike passes for the T wave

**Found** by a model working as a tester.

**How it shows.** With a fitted offset and signals that end before repolarisation, a guess of 150 ms comes back for a true 220, at a trust of 0.99.

**Cause.** The fix of [dials-1](dials-1.md) compares the signals in a window round the fitted repolarisation. Where activation is slow, that window has the last spikes, which match at any `tau_close`.

**Fix.** The level is scanned, and the window is gone: see [fits of repolarisation](../fits-of-repolarisation.md).

**Test.** `test_a_late_spike_does_not_pass_for_the_t_wave`, and `durations/late_spike_passes_for_the_t_wave`.
