# callers-8: traces went to the wrong receivers if their names were numbers from 0

**Found by** a model that tested the clients and connectors.

**How it showed.** Receivers named 2, 0, 1 got the columns 0, 1, 2 by position.

**Cause.** Numeric headings were dropped as pandas' numbering.

**Fix.** Whole numbers are kept as headings, and matched by name. Exactly 0, 1, 2, ... is also what pandas writes for columns with no names, so where the receivers have those names in another order, the table is refused.

**Test.** `test_channels_may_be_named_by_numbers` in `tests/formats/test_understood_tables.py`; the case `files/channels_from_0_lose_their_names`.
