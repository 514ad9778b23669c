# latches-5: a retired machine can stand in for a late keeper

**Found** by a model working as a tester.

**How it showed.** A replaced machine booted with its folder while its successor was late and another keeper had an old disk. The cluster restarted at once, without a saved job.

**Cause.** Since the fix of [rolls-3](rolls-3.md), a folder that had ever had a seat filled every later seat of that name.

**Fix.** The folder's name was meant to stand in for a disk's identity that was lost with `records`. So it no longer counts if the folder's copy still seats the folder's own disk (`Guard::is_named`). A seat with another disk is then a successor's.

**Not chosen.** Comparing the seat with the roster that the node has heard of. Its report may be older than what the founder knows.

**Tests.** `GuardStory.TheFolderOfAReplacedMachineDoesNotFillItsSuccessorsSeat`, and the case `keepers/retired_machine_fills_a_late_keepers_seat`.

**Cost.** A new container whose volume was rolled back to before it lost its `records` needs `--name`.

**Left.** A retired machine that is started with `--name`, or that has lost its `records` too, still fills the seat. It counts as one bad disk.
