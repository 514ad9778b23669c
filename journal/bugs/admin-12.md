# admin-12: jobs counted as archived in the folder below a late mount

**Found** by a model working as a tester. It is what [remnants-1](remnants-1.md) had left.

**How it showed.** The nodes first started before the archive's mount was there, and saw an empty `archive/cluster` below it. No job was behind, and nothing warned. After the loss of all machines, the restore brought back no job.

**Cause.** A node knew the archive only by the mount on which it had seen it, and a new node has seen none.

**Fix.** The command that gives a cluster its archive leaves an empty file there, the *mark*, and names it in `cluster.toml`. A node that has no note of a mount takes only a folder with that mark (`os/mount_note`). Nodes that have a note make the mark again, so an emptied archive still takes new nodes.

**Not chosen.** The mount point in `cluster.toml`. Machines may mount the same folder at different depths, the archive may move to a server after the cluster was made, and another file system on that mount point would pass.

**Tests.** `test_new_nodes_take_no_other_folder_for_the_archive`, and `RealArchive.IsOutOfReachWhileItsMountIsMissing`.

**Cost.** A key in `cluster.toml`, which 0.6.0 refuses, and one more `stat` for each operation on the archive.

**Left.** A cluster that 0.6.0 has made has no mark until its operator adds the key. A new node still takes a copy that has the mark.
