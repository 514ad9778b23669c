# reported-1: a tall T wave was written as the beat, or cut from it

**Found** in 0.6.0 by a model that worked as a tester. With R of 0.5 mV and T of 0.9, the beat began 290 ms late.

**Cause.** Complexes were found by their slopes, and a tall T wave is as steep as a low, wide complex.

**Fix.** A peak that is blunter than the complex before it, and has no T wave of its own, is a T wave whatever its height. See [the journal](../median-beats.md#leads-that-disagree-and-tall-t-waves).

**Tests.** `test_a_t_wave_that_outgrows_its_complex_is_neither_the_beat_nor_cut_off` in `tests/python/test_ecg.py`, and the case `patients/tall_t_wave_becomes_the_beat`.
