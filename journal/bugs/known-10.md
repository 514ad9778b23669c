# known-10: electrodes took memory that was not planned

**Found** by a model, in a review of the journal and the manual's limits.

**How it showed.** Four beats of 500,000 electrodes took 119 MiB under a limit of 10.

**Cause.** The footprint took each input for one value for each cell. The job did not even say how long its lists are.

**Fix.** The client notes each block's lists of electrodes and of pixels' centres in `Job::lists`, which is no part of a key's checksum. The footprint counts them with the copies that loading, the loss, screening and made-up recordings need. The loss makes one copy less.

**Test.** `test_footprint.py` (`electrodes`, `fitted_electrodes`), and the case `node_passes_memory_per_node`.

**Cost.** Such jobs need a higher `memory_per_node`. A job that 0.2.0 stored has no such note, and is planned as before.
