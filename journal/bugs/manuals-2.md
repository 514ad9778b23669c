# manuals-2: millivolts with a dash were read as volts

**Found** by a model working as a tester.

**How it showed.** Headings such as `I (milli-volt)` multiplied the values by 1,000, with no note. 0.4.0 took them as they stood.

**Cause.** The fix of [public-4](public-4.md) found `volt` after the dash, and dropped the prefix.

**Fix.** The text is brought to one spelling before any unit is looked for. An attribute with bare volts after a dash is a doubt.

**Test.** `test_a_prefix_counts_however_it_is_joined`, and `files/milli_volt_is_read_as_volt`.

**Cost.** None.

**Left.** A misspelt prefix in a heading, as in `I (mili-volt)`, is still dropped.
