# columns-1: the label of an xarray's selection was taken for its unit

**Found** by a model, working as a tester. No release had it.

**How it showed.** `sel(trial="rat_NV_03")` scaled signals by 1e-6 in silence, and a map selected by `premature (S2)` was refused.

**Cause.** The fix of [caveats-11](caveats-11.md) used a unit from any scalar coordinate of text.

**Fix.** No such label scales or refuses anything. It raises `units` if its unit is of the right kind and would change the values. Beyond a single column, only a unit in brackets counts, and no bare `V`.

**Test.** `test_a_selections_label_is_no_unit` in `tests/signals/test_lead_statements.py`, and `files/label_of_a_selection_is_taken_for_a_unit`.

**Cost.** A single trace labelled `after UV` needs its unit stated, or the doubt accepted.
