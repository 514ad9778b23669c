# shelves-3: two nodes without the mount outvoted three that had it

**Found** by a model that tested the fixes of [vault-6](vault-6.md) and [outside-4](outside-4.md), which caused it.

**How it showed.** Two of five nodes, one of them the leader, saw the same empty folder in the archive's place. Three jobs were shown as archived, and the restore brought back one.

**Cause.** The search for a witness ended at the first machine that agreed. The two then stood in for the sound nodes.

**Fix.** It hears the others too, for up to half a second more. A folder must outweigh any other that is seen: one with jobs beats one without, and then more machines win. A tie is an error.

**Test.** `ClusterArchives.NodesThatShareAWrongFolderDoNotOutvoteTheArchive`, and `shelves/two_blind_nodes_outvote_the_archive`.

**Cost.** Up to a second for a new leader, if a node is silent.

**Left.** The wrong folder still wins if no sound node is among the eight that are asked, or none answers in time, as when they start later: `shelves/blind_nodes_start_first`.

**Since.** [ballots-1](ballots-1.md) and [ballots-2](ballots-2.md), which this fix caused, changed the weighing.
