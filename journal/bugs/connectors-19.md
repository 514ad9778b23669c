# connectors-19: a trace by `make_fx` ignored its input

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** A function that was traced at 0.3 S/m gave the same times at 0.15.

**Cause.** The forward pass goes through NumPy, so the tracer recorded a constant.

**Fix.** Every tensor leaves PyTorch by one function, which raises an error while `torch.fx` traces. A custom operator would be a new feature. Only PyTorch 1.13 was at hand to try it.

**Test.** `tests/python/torch_check.py`, and the case `traced_torch_function_ignores_its_input`.

**Cost.** None.
