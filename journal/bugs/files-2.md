# files-2: traces went to the wrong receivers if their headings had a unit

**Found by** a model that reviewed the readers.

**How it showed.** The headings `septum (mV),apex (mV),base (mV)` were matched by position: a loss of 0.27 for 0.

**Cause.** Whole headings were compared, and then the order was trusted. Text along an axis was dropped.

**Fix.** Headings may share a part beside the names. One that holds another receiver's name as a word is refused. A number after a shared part is not taken for a name, since `ch1` may count channels. Labels along an axis or an index count as headings.

**Test.** `test_traces_go_to_their_receivers_in_every_form` in `tests/python/test_one_meaning.py`; the case `files/trace_names`.
