# clients-1: a function, or a result's own job, mirrored the tissue

**Found by** a model that tested the clients.

**How it showed.** A plain mask was turned by a flipped image of `sigma_l`. A function of `sigma_l` had a loss of 3.095 where the job had 1.101.

**Cause.** `replace` forgot an image once the grid was stated, as it is in every function and settled job. `job.json` dropped the replaced images too.

**Fix.** `replace` always keeps the image, also if another takes its key. The engine reports which images are turned, and functions and `job.json` keep only those, so an upright one may still be deleted. A missing one is refused.

**Cost.** A derived job reads its replaced images. A plain array that takes a flipped image's place now raises `orientation` also where the grid is stated.

**Test.** `test_derived_jobs_keep_the_image_that_turns_their_mask` in `tests/python/test_one_meaning.py`; the case `python/function_mirrors_the_mask`.
