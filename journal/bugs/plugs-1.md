# plugs-1: PyTorch got a gradient of 0 by a field that is 0

**Found** by a model working as a tester.

**How it showed.** Under `torch.jit.trace`, or inside a transform by another variable, the gradient by `initial_v = 0` was all zeros.

**Cause.** Ticket 0 with fields of 0 marks a branch that JAX did not take. PyTorch gave the same ticket to a pass that seemed to need no gradient.

**Fix.** That pass has the ticket -1, so its backward pass runs the job anew.

**Test.** The last check of `tests/python/torch_check.py`.

**Cost.** None.
