# callers-4: a DataFrame's named index became each trace's first sample

**Found by** a model that tested the clients and connectors.

**How it showed.** With an index named `receiver`, the row numbers were read as samples: a loss of 0.0375 for 0.

**Cause.** Every named index was made a column, which suits only a table of points.

**Fix.** It is one only if the engine then finds a table of points. Otherwise it is an axis.

**Test.** `test_traces_go_to_their_receivers_in_every_form` in `tests/python/test_one_meaning.py`; the case `files/named_index_becomes_a_sample`.
