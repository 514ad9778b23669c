# public-9: `--parameter` stripped a file's guard against 0 / 0

**Found** by a model that tested published cell models.

**How it showed.** With the steepness of `(V + 50) / (1 - exp(-(V + 50) / k))` as a parameter, a beat from -50 mV gave NaN.

**Cause.** Only factors of the voltage alone had roots, and the search for poles left the parameters out.

**Fix.** A root's place, slope and growth may depend on parameters. Two roots cancel if they coincide at the defaults and at other values. A guard stays wherever a pole is left.

**Test.** `tests/models/test_cellml_traps.py`.

**Cost.** None.

**Left.** A guard whose own condition has a parameter stays as the file wrote it.
