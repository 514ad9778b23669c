# connectors-11: some attributes and NIfTI's `descrip` were never heard

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `conversion = "200 counts per mV"`, `coordinates = "LPS"` and a `descrip` of "activation in frames at 2000 Hz" passed.

**Cause.** An attribute counted as read by its name alone, and `read_nifti` set no title.

**Fix.** An array's `coordinates`, `axes`, `axis` and `signal` count as used only if each entry names an axis or a coordinate that was found. Those, `NAME`, a `conversion` in words and `descrip` otherwise join the title. A group's `signal` and `axes` still count as pointers.

**Test.** `test_an_attribute_that_is_not_used_is_heard`, `test_an_images_description_is_heard` in `tests/signals/test_described_keys.py`, and the case `some_attributes_are_never_heard`. An older test had a surname in `NAME`, to show that text in Latin-1 does no harm. It now has it in `author`.

**Cost.** A NIfTI map of times with any other `descrip` than plain words needs a description.
