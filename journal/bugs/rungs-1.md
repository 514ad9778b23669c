# rungs-1: a late activation spike passes for the T wave

**Open.** **Found** by a model working as a tester.

**How it shows.** With a fitted offset and signals that end before repolarisation, a guess of 150 ms comes back for a true 220, at a trust of 0.99.

**Cause.** The fix of [dials-1](dials-1.md) compares the signals in a window round the fitted repolarisation. Where activation is slow, that window has the last spikes, which match at any `tau_close`.

**Not tried.** Beginning the window after the beat's last activation.

**Test.** `rungs/late_spike_passes_for_the_t_wave`, which is expected to fail.
