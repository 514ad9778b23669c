# access-3: queued surveys filled the leader's memory

**Found** by a model, in a review of access and guards.

**How it showed.** A survey of 64 shots with one wavelet has a record of 330 KB, and took 125 MiB on the leader while it waited. Four killed a machine of 2 GiB, and then each next leader.

**Cause.** Decoding made a copy of each repeated wavelet and list of receivers, and so did each copy of the job.

**Fix.** Both are a `SharedList`, which never changes and is encoded as the vector was, so keys still match. The footprint counts the job itself, once for each node.

**Test.** `Codec.RepeatedListsAreWrittenAsEverAndReadIntoOneMemory`, `test_footprint.py` (`surveys`), and the case `queued_surveys_kill_every_leader`.

**Cost.** A survey's least memory grows by six times its distinct lists, at most about 24 MiB for each node.

The case held after the first fix, but the small test did not: the leader also encoded all stimuli, unfolded, to look up which tiles a like job had awake.
