# stitches-3: a copied final state is doubted

**Found** by a model working as a tester.

**How it showed.** The `final_state()` of a run in m/s raises `rested-velocity` once it has been pickled or deep-copied. It is open, and no fix has been tried.

**Cause.** Since [margins-5](margins-5.md), such a state is known by its very arrays. For a copy, [columns-4](columns-4.md) stands.

**Test.** `stitches/copied_final_state_is_refused`, which is expected to fail.
