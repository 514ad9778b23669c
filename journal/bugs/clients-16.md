# clients-16: `job.replace` moved the job to another image's grid

**Found by** a model that tested the clients.

**How it showed.** With `sigma_l` replaced by its own value, a job ran on the coarser grid of its fibres' image.

**Cause.** Replaced images were heard after all others.

**Fix.** Each is heard in its key's place. Only a new image as the mask drops the old mask: a plain one may have been made from it.

**Test.** `test_a_replaced_image_is_heard_before_later_ones` in `tests/python/test_one_meaning.py`; the case `continued_jobs/replace_moves_the_grid_again`.
