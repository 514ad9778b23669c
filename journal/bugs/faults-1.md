# faults-1, faults-2: a disk that could not be listed held a leader or a job

**Found** by a model that tested the fixes of faults and copies.

**How it showed.** A node came back with a folder of pieces that gave EIO when listed. If it led, no job with an array could be submitted. If it had blocks, their job stood still for ever.

**Cause.** The store did nothing before it had its own listing, although it could have used its peers. It did not answer them either, so their calls took 30 s to fail.

**Fix.** A call waits for one try of the listing: 5 s for the first, and 0.1 s for a later one, which the call sets off. Without a listing the store reads and writes through its peers, refuses offers, and answers that it is unsure, so nothing is taken for lost. A listing that has taken 10 s makes the disk `defective` until it ends.

**Test.** `UnlistedDisk.HoldsNeitherALeaderNorAJob` for listings that fail and that hang, `Copies.ANodeThatCannotListItsOwnUsesTheOthers`, and the cases `leader_with_a_bad_disk_takes_no_job` and `job_waits_on_a_disk_that_is_not_listed`.

**Cost.** A sound disk whose listing takes over 10 s causes some needless copying. A node whose data folder hangs as it starts still does not come up, which costs the others nothing.

**The case's job was too short.** It once gave no verdict in 2 runs of 2, since no step was shown as saved. Its job took under 3 processor seconds on each node, and the first save is due after about 3 s, so on idle cores it can end before that. On three busy cores the case held on both 0.6.0 and 2b1f9e3f, and their saves came at the same times. With 800 steps, 2b1f9e3f ended in 1.7 s and showed no saved step. We did not repeat it on idle cores. The job now has five times the steps.
