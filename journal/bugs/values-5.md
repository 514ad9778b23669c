# values-5: a recording lost its clock under an unknown name

**Found** by a model that tested the clients' answers.

**How it showed.** An index `Elapsed time (ms)` that ran 2, 3, 4 was dropped, and the recording moved by 2 ms.

**Cause.** An axis was known only by its first word. Python refused other indices only on a frame's rows, and only by their step.

**Fix.** `axis_names.cpp` finds the word and the unit anywhere in a name. Where no axis is called time, the engine refuses a recording or wavelet whose longest unknown axis neither counts nor is the job's clock. Units that all rows' labels have now count as headings' do.

**Test.** `test_traces_go_to_their_receivers_in_every_form`, and the quick case `a_clock_at_1_khz_only_counts`.

**Cost and what is left.** A unit in the name of a Series is still dropped.
