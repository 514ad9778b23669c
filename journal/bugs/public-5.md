# public-5: an imported parameter did not reach the initial value that it sets

**Found** by a model that tested published cell models.

**How it showed.** With `--parameter E_rest`, a job's `e_rest = -90` moved the currents, but cells started at -80 mV.

**Cause.** Initial values were folded to numbers, and a plug-in's can't depend on a parameter.

**Fix.** Such a constant is refused as a parameter, with the cure, and is never chosen as a conductance.

**Test.** `tests/models/test_cellml_traps.py`.

**Cost.** To vary it, the user writes a number for the initial value in the file, and gives others in a beat's `initial`.
