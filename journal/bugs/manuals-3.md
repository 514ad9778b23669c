# manuals-3: some stated microvolts and rates were ignored

**Found** by a model working as a tester.

**How it showed.** `uVolt`, `microV`, `unit = 1 uV` and `units = 1e-6 V` were taken as mV. `Ts = 0.001` and `1 kS/s` passed beside another interval.

**Cause.** A symbol's prefix was known only with the symbol, and a word's with the word. A unit after a figure counted only above whole numbers.

**Fix.** The spellings are joined as in [manuals-2](manuals-2.md). A multiple of a unit after the word "unit" is a doubt, and so are those two rates if they differ from the job's.

**Test.** `test_a_multiple_of_a_unit_is_a_doubt`, `test_a_figure_that_may_be_the_sampling_is_a_doubt`, and `files/stated_microvolts_are_ignored`.

**Cost.** A title such as `ADC unit: 2.5 uV`, above values in mV, now needs `units` accepted.
