# labels-15: `vmap` of a gradient through `lax.cond` was refused

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** "sigma_l must be finite and above 0", for sound fields.

**Cause.** JAX also runs the backward pass of the branch that was not taken, on zeros.

**Fix.** A pass with no ticket and only zeros runs no job.

**Test.** `test_vmap_passes_over_a_branch_that_is_not_taken` in `tests/python/test_loops.py`.
