# vault-6: a leader without the mount archived to its own disk

**Found** by a model that tested the operator's tools.

**How it showed.** The leader had an empty `archive/cluster` below the mount point. `status` showed two jobs of one block as archived, and the restore brought back neither.

**Cause.** The empty folder passed for an emptied archive, and only the leader checked what was written.

**Fix.** A folder counts once two machines have listed the same head, and each term's first head needs such a witness again (`archive/witness`, `Heads::look`). That head is then a landmark: a node looks for it before each errand, and for it or a later one afterwards, and fails without it. So a mount that goes between two heads is noticed at once. If no machine agrees with the leader, another node lists in its place, and the archive goes on.
A job's own archive needs a witness before it is first said to have anything.

**Considered.** A file with a random name as the folder's identity. It is simpler, but a stale copy of the archive would have it too, and it changes the format.

**Wrong first tries.** Any later head passed for the landmark. But a leader without the mount has left one on its own disk, and the simulator restarted a restored fit that way.
The witness had to be on another machine than the leader. The leader inside `adhex run` is no member and has no known machine, so no run with two nodes archived anything. The simulator has no such leader; the tests on real processes showed it.

**Test.** `ClusterArchives.ALeaderWithoutTheMountClaimsNothingAndStopsNothing`, and `archives/blind_leader_says_up_to_date`. Two more passed before too, and keep stand-ins from bringing the bug back: `FoldersThatNoTwoMachinesShareAreNoArchive` and `AFolderThatOnlyOneMachineSeesIsNotSaidToHaveTheJob`.

**Cost.** Two listings of a folder of about four names for each errand in a lasting cluster's folder; none in a bucket. A cluster of several machines neither writes nor reads a folder that only one of them sees.

**Left.** See [shelves-3](shelves-3.md), which this fix caused.
