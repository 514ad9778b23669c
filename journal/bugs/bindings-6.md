# bindings-6: one array brought the whole movie

**Found** by a model working as a tester.

**How it showed.** Asking for a map of 1.2 MiB took 624 MiB, beside 501 frames.

**Cause.** An output can be left out only if the record has its part of the digest. Frames had none.

**Fix.** Each frame has its part, like any other output.

**Test.** `test_frames_that_are_not_asked_for_stay_on_the_cluster`.

**Cost.** A result's record has a digest for each frame, of which there are at most 8,000. Results of 0.4.0 still bring their frames.
