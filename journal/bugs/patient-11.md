# patient-11: the job that `adhex.heart` wrote blew up at some spacings and speeds

**Found** in 0.6.0 by a model that worked as a tester. It did at 0.96 mm, and at 1 mm once the speeds were raised by 3%.

**Cause.** The amplitude of 5.4 drove `v` to about 1.6, where the reaction is four times as stiff as the step's limit assumes.

**Fix.** The amplitude is 2. On three spacings and four speeds, 5.4 blew up in 4 of 12, and 2.5 and 1.8 in none. Fronts start about half a ms later. Counting the overshoot in the automatic step was not tried: it would shorten the step of the whole run for the first 2 ms. So a user's own strong stimulus can still be refused as blown up.

**Tests.** `test_the_job_is_stable_at_the_longest_automatic_step` in `tests/python/test_heart.py`, and the case `patients/written_job_blows_up`.
