# callers-5: any third axis was taken for z

**Found by** a model that tested the clients and connectors.

**How it showed.** A dataset with the axes (beat, x, y) passed for one map of a sheet.

**Cause.** Only the name `time` was guarded.

**Fix.** An axis of another name and with no unit must be as long as the grid is there. All five names of time are refused.

**Test.** `test_a_slice_lies_on_its_own_layer` in `tests/python/test_one_meaning.py`; the case `files/other_axis_is_taken_for_z`.
