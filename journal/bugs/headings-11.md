# headings-11: exchanged beats with two stimuli each lost their fitted sites

**Found** by a model that tested the fixes of guesses-2, -4 and -5.

**How it showed.** A pinned continuation had a misfit of 0.73 after 0.0024, with a note that the sites were elsewhere.

**Cause.** A site followed its stimulus into another beat only if that had no other.

**Fix.** A beat whose centres are just those of another beat, and are not all in its own, moves there first.

**Test.** The case `exchanged_beats_lose_their_sites`, which always runs.

**Cost and what is left.** Found sites do not follow their beat, nor do those of a beat with a pinned stimulus, or of beats that differ only in `start`.
