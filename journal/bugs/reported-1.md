# reported-1: a tall T wave was written as the beat, or cut from it

**Found** in 0.6.0 by a model that worked as a tester. With R of 0.5 mV and T of 0.9, the beat began 290 ms late.

**Cause.** Complexes were found by their slopes, and a tall T wave is as steep as a low, wide complex.

**Fix.** Slopes count less where the leads are blunt, whatever their height. See [the journal](../median-beats.md#leads-that-disagree-and-tall-t-waves). A T wave that is as narrow as a complex is still cut off: 2 of 200 planted strips, against 59 wrong ones before.

**Tests.** `test_a_t_wave_that_outgrows_its_complex_is_neither_the_beat_nor_cut_off` in `tests/python/test_ecg.py`, and the case `patients/tall_t_wave_becomes_the_beat`.
