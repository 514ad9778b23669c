# margins-5: JAX refused a final state

**Found** by a model working as a tester.

**How it showed.** The fix of [columns-4](columns-4.md) caused it.

**Cause.** `final_state()` gave a subclass of `dict`, which is a leaf to JAX.

**Fix.** It gives a plain one, and a job knows such a state by its arrays. That also holds for a copy of the `dict`.

**Test.** `python/final_state_is_no_tree_to_jax`, which is in the quick set, and failed before.

**Cost.** None.
