# stewards-2: a keeper that named itself stopped a restart

**Found** by a model working as a tester.

**How it showed.** A machine was added with no `--name`, and became a keeper. In a power cut its disk was emptied, or one bit of its name flipped. Nothing was served.

**Cause.** Its name was only on that disk. Emptied, it drew another, and the restart waited for the old one. With two copies of the name that differed, it refused to start.

**Fix.** A node that has started on an empty folder, at a silent keeper's address, takes that keeper's seat in the restart, and counts as one of the bad disks (`node_for`). A node with a used folder does not, since addresses may be dealt anew after a power cut, and the keeper may only be late.
A third copy of the name decides between the other two.

**Not chosen.** A name that follows from the host's name and address. Two clones would get the same one once an address is given out again.

**Tests.** `GuardStory.AKeeperThatHasLostItsNameWithItsDiskStopsNoRestart` and the two after it, `test_a_flipped_bit_in_a_folders_name_is_outvoted`, and `archives/keeper_that_named_itself_stops_a_restart`, also with `flip`.

**Cost.** A field in the keepers' reports, and a file in each data folder. The old name shows as down until it is forgotten. A new machine that gets the address of a keeper which is merely off uses up the one bad disk that three keepers bear, as it already did at a listed address.

**Limits.** A machine that has lost its disk, its name and its address is a new machine, so the operator must give it the old name. So must one that has heard of the keepers, and restarts again before all are back.
