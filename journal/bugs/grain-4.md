# grain-4: a split run lost the long run's bits if its stimulus was a source

**Found** by a model that tested the numbers.

**How it showed.** With S2 as a source 4 ms after the cut, 2,104 of 2,400 final voltages differed by up to 5.5e-15.

**Cause.** The pulse was a function of `n dt - onset`, which rounds otherwise at 504 ms than at 4.

**Fix.** Its time counts from the step of its start. What is left of the start drops that number's own rounding, if it has at most nine decimals. A cell keeps its delay after the start, and not the sum of both.

**Test.** `test_so_does_one_with_a_source`, on a step and between two.

**Cost.** The last bits of jobs with sources change.

**Left.** A pulse begins to rise before its `start`. One at 0 in the second run is therefore another stimulus than the long run's, whose rise began before the cut.
