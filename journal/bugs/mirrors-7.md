# mirrors-7: a final state was refused as `initial` beside a flipped recording

**Found** by a model working as a tester. The fix of bindings-5 caused it, and no release had it.

**How it showed.** The states were NaN outside an L-shaped sheet, so only one reading was possible. The job raised `orientation`.

**Cause.** A state's NaNs were ignored along with its zeros.

**Fix.** `Support::state` fills the tissue, and only its missing values are empty cells.

**Test.** `test_a_states_nans_show_its_order`.

**Cost.** None.
