# public-7: a cell with a voltage clamp that is off was refused as having no voltage

**Found** by a model that tested published cell models.

**How it showed.** Fabbri's cell has the state `V_ode`, which its currents read as `V`. A dimensionless voltage got the same refusal.

**Cause.** The converter gave up unless Myokit's guess was itself a state.

**Fix.** Branches that a constant turns off are not read, and the guess is followed to its state. Failing that, a state called `V`, `v` or `Vm` is taken, so that a wrong unit is named.

**Test.** `tests/models/test_cellml_traps.py`, on small cells. Fabbri's own file was not tried again.

**Cost.** None.
