# strips-1: a first wave that follows a T wave at once may be cut off

**Open.** **Found** by `bench/ecg_strips.py fast`: see [the median beat](../median-beats.md).

**Cause.** A recorder keeps no absolute level, so rest is told from the course between two complexes. A first wave that goes on from the T wave's fall gives the course of a longer T wave.

**Mended in part.** The chosen onset is now checked against that course. If the leads stood still after a whole T wave, and then took another way to a level over 0.3 mV off, `--onset` is asked for.
These are the strips whose onset had been taken without a first wave, on seeds under 800, and under 500 with real beats. The real records are 50 of the PhysioNet Challenge of 2021.

| still means | level | late onsets found, of 13 | sound strips doubted, of 619 | real records doubted, of 49 |
|---|---|---|---|---|
| 0.4 of the strokes' speed | 0.15 mV | 6 | 79 | 5 |
| 0.12 | 0.15 mV | 4 | 16 | 0 |
| 0.4 | 0.3 mV | 5 | 8 | 0 |
| 0.12: chosen | 0.3 mV | 3 | 0 | 0 |

On the 800 new seeds from 10,000 the gain was smaller. It found none of the three faulty strips with a late onset. It doubted two sound strips, one of which had been written wrongly.
The late onsets that we plotted and that are left mostly look just like sound strips with real beats, whose T waves fall in two stages.

**The baseline.** The bench takes the level just before the true onset for its own zero, which here lies on the T wave. Against the true zero, 13 of the 15 faulty strips that it calls wrong although their onset is within 20 ms are under 9% off, and the others 11 and 13%. We left the bench as it is.
Taking the level from a window of 4 to 10 ms, in place of 20, moved the baseline's mean error by at most about 0.01 of the complex, and not always down. It was not adopted.

**Tests.** `test_a_first_wave_after_a_short_rest_is_not_cut_off` in `tests/python/test_ecg.py`. The case `patients/first_wave_passes_for_a_t_waves_fall` is expected to fail.
