# strips-2: part of a pacemaker's spike may stay in the beat

**Open.** **Found** by `bench/ecg_strips.py paced`: see [the median beat](../median-beats.md).

**Cause.** There are two. Of the six faulty strips under seed 800 that were over 10% off, four had lost their spikes well. But their complex began with a wave under 8% of its size, the onset lay on that wave, and so did the baseline. In the other two, a tail or a second spike lay under the complex.

**Mended in part.** A paced beat now begins at its stimulus if the level has moved since then by over 2.5% of the complex, and by more than it did in the 80 ms before. That cures three of the four. The fourth's stimulus is over 100 ms before the onset, as an atrial one is. On the 800 new seeds from 10,000, and on 300 with real beats, no outcome changed. Nor did any beat of 50 real, unpaced records.

**Failed attempt.** We first began at the stimulus whenever a wave of 3% followed it. That cured the same three, but wrong beats from real complexes rose from 8 to 17 of 150.

**Not tried.** A check of the removed spikes against the strip. What is left of a spike is what its model took for the heart, so the two still add up to the recorded samples.

**Tests.** `test_a_paced_beats_baseline_does_not_lie_on_a_faint_first_wave` in `tests/python/test_ecg.py`. The case `patients/two_spikes_leave_a_wave_in_the_beat` is expected to fail.
