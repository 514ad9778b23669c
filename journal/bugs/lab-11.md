# lab-11: `to-grid` wrote a job that `run` refused

**Found by** a model that used adhex as a lab would.

**How it showed.** The real atrium's job raised `thin-tissue` at 3 of 6 thicknesses.

**Cause.** `to-grid` had only a test of its own.

**Fix.** It has the engine check each mask, and goes on to the next spacing. The atrium now passes at 3 mm; at 2 and 2.5 `to-grid` refuses it, and names the cure.

**Test.** `test_the_job_that_is_made_has_no_thin_tissue` in `tests/python/test_mesh_reading.py`; the case `meshes/to_grid_makes_a_refused_job`.

**On the way.** With `accept = ["all"]` the engine looks for no doubt, so each is named.
