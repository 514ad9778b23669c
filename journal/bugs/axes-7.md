# axes-7: pixels beside a dense scar counted as unreached

**Found** by a model that tested the fixes of pixels and readers.

**How it showed.** Beside a scar that no front enters, healthy tissue came out at up to 1.70 of the truth. The fix of premises-1 caused it for fine pixels.

**Cause.** A pixel at its true centre read cells of the scar, which never activate.

**Fix.** A pixel reads only cells that have a recorded time. Beside others it moves as it does beside a wall.

**Test.** The case `pixels_beside_a_scar_are_unreached`.

**Cost and what is left.** A lone pixel about as wide as a cell is compared with its cell. An electrode beside such a scar still reads it.
