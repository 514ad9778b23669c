# seams-1: stimulus voltage scales the ecg

**Found** by a model working as a tester. It is open.

**How it showed.** A title such as `Stimulus voltage in V: 2.5` makes an ECG in mV count as volts.

**Cause.** 0.4.0 has it. By reading, the fix of [columns-6](columns-6.md) cured it, and that of [patches-1](patches-1.md) brought it back.

**Test.** `seams/stimulus_voltage_scales_the_ecg`, which is expected to fail.
