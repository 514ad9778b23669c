# models-7: a pass that paused returned a map that had blown up

**Found** by a model, testing the models as a user would.

**How it showed.** `jax.vjp` returned a whole, false map, where the plain call raised an error.

**Cause.** A pass that will be reversed left the check of its state to the gradient. A job that pauses hands out its map before there is one.

**Fix.** The order for a forward pass says whether its readouts are shown, and such a pass checks its state.

**Test.** `test_a_pass_that_pauses_returns_no_map_that_blew_up`, and the case `paused_pass_returns_a_blown_up_map`.

**Cost.** One read of the state, and a field more in an order.
