# clinic-14: durations in seconds, or at positions in cm, were not doubted

**Found** by a model, working as a tester.

**How it showed.** A gradient job returned a loss of 37,868, and a fit squeezed 200 points into a corner.

**Cause.** Seconds were sought only in fits, and positions were judged only by a front's speed.

**Fix.** `doubt_repolarisation_units` runs for every kind of job. It also doubts points that crowd round 0, and would fill the grid at 10 or 1,000 times their positions.

**Test.** `test_later_times_in_other_units` in `tests/doubts/test_other_recordings.py`, and `files/durations_in_other_units`.

**Cost.** A small array that truly lies next to 0, with no activation times, needs the doubt accepted.
