# sheets-6: a catheter and a pole still shuffled the traces

**Found** by a model, working as a tester.

**How it showed.** A false loss with no error, if the pole's column was called `electrode`, came first or was no neighbour, or if an xarray also had channels.

**Cause.** Only neighbours were joined, in their order, and only if no list named the traces alone.

**Fix.** Any two of a table's first 16 repeating columns are joined, text first. An array's repeating lists are joined whatever else it has.

**Test.** The quick case `a_pole_called_electrode_shuffles_the_traces`.

**Cost.** None.
