# premises-7: `check` passed a job whose centres were too large to send

**Found** by a model that tested the fixes of fits and models.

**How it showed.** A fit to 2,116 x 2,116 pixels in one block passed `check`, and `run` refused it. It ran before the fix of fits-3.

**Cause.** Only the node tested a piece's size.

**Fix.** Preparing a job tests every input's pieces against that limit, and names the input. The job needs a second block.

**Test.** The case `centres_pass_a_blocks_limit`. It has no small test, since the limit is 256 MiB.

**Cost.** A block holds at most 4,194,304 pixels of a fit's image.
