# models-4: a true `fastest_gate` turned a gradient into NaN

**Found** by a model, testing the models as a user would.

**How it showed.** A gate that starts at 0 and enters as `pow(w, 1.5)` made each gradient job end with "the computation overflowed".

**Cause.** A gate that is run backwards returns only to within its rounding, and so may land just below 0.

**Fix.** Loading a plug-in moves each gate by a rounding error round 0, 1 and its initial value. If a slope is then not finite, its gates are taped. premises-4 moved this to a job's preparing.

**Test.** `test_gates_are_taped_if_rounding_would_take_them_out_of_range`, and the case `true_fastest_gate_spoils_the_gradient`.

**Cost.** Such a model gains nothing from `fastest_gate`.
