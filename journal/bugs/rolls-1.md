# rolls-1: `restore --archive` was refused beside a node in a container

**Found** by a model working as a tester. The fix of [admin-9](admin-9.md) caused it.

**How it showed.** The node had the archive as a bind mount. The command saw the same folder at the same path, and exited with 2: "nothing is mounted". Deleting the note did not help, since the node wrote it again.

**Cause.** The command looked for the node's mount point among its own mounts.

**Fix.** The note has a second line, which identifies the folder by the boot, its device and its inode. The command takes that folder however it reaches it. For any other, the check of mounts holds as before.

**Test.** `ArchiveReader.TakesTheFolderThatItsNodeSeesByAnotherMount`.

**Cost.** A node opens the archive's folder once more for each operation, and writes its note once for each boot.

**Left.** A container that has its own boot id, or mounts the server as another device, still needs the command to run inside it.
