# public-3: an ECG's stated sampling interval was ignored

**Found** by a model, working as a tester.

**How it showed.** Under `Interval= 0.002 s` or `# 500 Hz`, a recording was played twice as fast, with a loss of 0.498 for 0.

**Cause.** One pattern knew a few wordings of a rate, in a title's first 4,096 letters. All else was passed over, and so were a title with a cell for each column, and an attribute `fs` of text.

**Fix.** `inputs/recording_title` finds every figure with a unit of time or frequency. One that is said to be the sampling's must agree with the job. Without such a one, any that gives another interval of up to 10 ms raises `clock`. The list of words now only excuses figures, such as a filter's, so a gap in it costs a doubt.

**Test.** `test_a_stated_sampling_must_be_the_jobs` in `tests/signals/test_lead_statements.py`, and `files/stated_interval_is_ignored`.

**Cost.** A title such as `amplifier 250 Hz` needs a stated rate beside it, or the doubt accepted.

**Second fix.** Attributes were sought under six exact names, so `SampleRate` was passed over. Now each attribute's name is judged, whatever its case and separators: `test_a_rates_attribute_has_any_spelling`, and `files/rate_under_another_name_is_ignored`. The first fix also caused [columns-6](columns-6.md).

**Left.** An attribute that gives an interval, such as `dt`, or a bare `rate`, is not read.
