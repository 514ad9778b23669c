# bridges-2: a piecewise whose pieces state their ranges got a false jump

**Found** in 0.6.0 by a model that worked as a tester. Fronts arrived 9% early.

**Cause.** Each piece was blended with the next at all edges of its condition, also where an earlier piece is taken.

**Fix.** Each condition first loses the edges that lie where earlier ones have decided.

**Tests.** `test_pieces_that_state_their_ranges_have_no_jump` in `tests/models/test_cellml_traps.py`, and the case `models/ranges_of_a_piecewise_get_false_jumps`.
