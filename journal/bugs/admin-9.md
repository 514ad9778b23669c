# admin-9: `restore --archive` read an old copy below a missing mount

**Found** by a model working as a tester.

**How it showed.** On a keeper without the mount, the command exited with 0 and listed nothing as lacking. The warning of later jobs ended, and `status` offered to free such a job's arrays.

**Cause.** The command opened the archive by its path alone, though the node beside it knew that the mount was missing.

**Fix.** `MountNote` is made from the cluster's file and the data folder, for nodes and for the command alike. The command checks it before each read and before it writes its own mark. It writes no note, since it may run as root.

**Not built.** Refusing if the records name a later head than the command has read. That would also refuse an archive that was brought back from a backup of its own.

**Test.** `test_a_restore_reads_nothing_below_its_nodes_missing_mount`.

**Cost.** The table of mounts is read once for each object.
