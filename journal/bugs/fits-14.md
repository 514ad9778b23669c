# fits-14: a time stamp as the clock spoiled the weight

**Found** by a model, in a review of the fits.

**How it showed.** With 1.7e12 ms added, the regulariser's weight was an eighth of the right one, or 18,000 times it.

**Cause.** The times' deviation came from their raw squares.

**Fix.** Where all recorded times lie a second or more from the run, a beat gets a `clock`: the nearest of them, and since premises-3 their median. The loss takes it off first, which is exact, and offsets count from it. Other jobs keep their bits. Trust's probes are stored as recorded times, so they grow with the clock.

**Test.** `test_a_time_stamp_changes_only_the_offset`, and the case `clock_since_1970`.

**Cost.** A job with such a clock has other last bits than in 0.2.0.
