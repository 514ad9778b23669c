# keepers-10: a hung disk or a damaged inode on one keeper stopped a restart

**Found** by a model that tested 0.3.0 on real nodes.

**Seen.** After a power cut, nothing was served for as long as one of five keepers had a disk that hung. Three keepers waited likewise for one whose `identity`, or whose folder `records`, had a damaged inode.

**Cause.** Four of five went on only without a keeper that was silent, and the hung one answered that it was still reading its disk. The damaged inodes made `std::filesystem` throw as the node started, so it exited.

**Fix.** A keeper that has been silent or reading for a minute is passed over. One readable copy of the folder's identity is enough. A `records` that can't be listed counts as a damaged disk.
I first thought of giving such a node a new folder. But after a passing error a lone keeper would then serve empty records.

**Tests.** `Lines.FourAlsoRestartIfTheDiskOfTheFifthHangs`, `Damage.NorDoesTheWholeFolderOfTheRecords`, `test_one_identity_that_cannot_be_read_stops_no_node`, and the cases `keepers/hung_disk_of_one_of_five_stops_the_restart` and `keepers/damaged_inode_stops_the_restart` with `owner` and `folder`.

**Cost.** A sound keeper that needs over a minute to read its records is passed over too, and new jobs then get high ids.

**Left.** Three keepers still wait for one whose disk hangs, as they do for one that is off.
