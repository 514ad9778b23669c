# truth-2: electrograms that were filtered and then thinned bent the field

**Found** by a model working as a tester.

**How it showed.** At 250 Hz behind a stated low-pass at 100 Hz, 21% of a uniform sheet was false and trusted, with "Converged".

**Cause.** The simulation was sampled at `trace_interval` first, and filtered then. So its spikes aliased, and the recorder's did not.

**Fix.** With a low-pass that is stated or `"fit"`, the job's signals have samples at most 1 ms apart (`Signals::thinning`). The recording has NaN between its values, so the loss, its transpose and the reference need nothing new. The client thins what it writes. The case's two sheets now have no false cell, and 83 and 94% are trusted.

**Test.** `test_a_recording_is_filtered_first_and_thinned_after`, and the case `thinned_electrograms_bend_the_field`.

**Cost.** Such a job forms its signals as often as one at 1 kHz. If its given `dt` divides the interval into a prime number of steps, it does so at every step.

A filter that the job does not state came later: see [fronts-4](fronts-4.md).
