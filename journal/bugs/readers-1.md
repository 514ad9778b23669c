# readers-1: a saved job gave traces to other receivers, if their ids were integers

**Found by** a model that tested the fixes of the readers. No release had it.

**How it showed.** A loss of 0 became 0.076 in the saved job.

**Cause.** The engine read the id 3 as `3`, and `save` wrote `3.0`. Before clients-12's fix such a job was refused for another cause.

**Fix.** Whole numbers are saved as the engine reads them.

**Test.** The quick case `files/saved_ids_lose_their_traces`.
