# outside-4: one machine without the shared folder stopped all archiving

**Found** by a model that tested Slurm, S3 and shared folders.

**How it showed.** One of three machines lost its mount at iteration 2. At the notice, in iteration 20, the job exited with 3, and the archive had iteration 2.

**Cause.** A piece always went to one node, and one node's error failed the write. The leader's own listings and entries had no stand-in either.

**Fix.** Every operation on an archive is an errand, the leader's too (`archive/relayed_archive`). One that fails goes to another node, for up to four tries, or two if it hangs (`archive/couriers`). A stand-in names its packs differently, since the first node may still be writing. A node that has failed twice where others succeeded is spared for a minute, and a warning names it.

**Considered.** Giving all failed errands to the leader. If a bucket throttles 500 nodes, it would hold 500 packs. So a node has one errand of a write at a time, and while none has succeeded only one tries.

**Test.** `Archives.OtherNodesStandInForAnyThatLacksTheMount`, and `archives/one_lost_mount_stops_all_archiving`. The simulated archive can now be unmounted on single nodes.

**Cost.** An archive that hangs everywhere fails a write after 40 s, and not 20. Errands have a new form, which is part of protocol 6. A failed try may leave a pack until its entry is freed.
With stand-ins, a folder on one machine's own disk would pass for an archive, so it needs [a witness](vault-6.md).
