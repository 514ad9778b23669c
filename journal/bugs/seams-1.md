# seams-1: a stimulator's volts scaled an ECG

**Found** by a model working as a tester.

**How it showed.** The title `Stimulus voltage in V: 2.5` made an ECG in mV count as volts. 0.4.0 has it.

**Cause.** Any "voltage in" or "amplitude in" stated the values' unit, unless a few words came before it.

**Fix.** A unit that has a figure of its own is that figure's, and so a doubt. So are the volts of a qualified voltage, as in `Lamp voltage in V`, above values that no heart gives in volts. Neither rule needs to know the word.

**Test.** `test_the_unit_of_a_setting_scales_no_values`, and `signals/stimulus_voltage_scales_the_ecg`.

**Cost.** An amplifier's output under `Amplified signal in V` is now a doubt.
