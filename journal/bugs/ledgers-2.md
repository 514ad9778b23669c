# ledgers-2: a job that could not fit in the smaller zone stopped all users

**Found** by a model working as a tester.

**How it showed.** With the zones a, a and b, a movie was taken that was larger than b's one disk. It filled that disk, and nobody could submit.

**Cause.** The disks' room was counted for copies on two machines, while the store wants them in two zones.

**Fix.** With two zones or more, `holds` leaves out the largest zone where it left out the largest machine.

**Test.** `Disks.OfTheSmallerZoneLimitWhatFits`, and `disks/movie_fills_the_smaller_zone`.

**Cost.** While all zones but one are full, a new job waits to start. It used to compute, and then wait to save.
