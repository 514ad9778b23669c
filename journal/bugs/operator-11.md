# operator-11, operator-13: nodes wrote to a folder that was no longer theirs

**Found** by a model that tested the operator's tools.

**Seen.** After `rm -rf lab` and a new `cluster up`, the old nodes read and removed the new cluster's records. Nodes whose folder was renamed made it again, and confirmed a job there.

**Cause.** A node locked its folder at its start, and went by path from then on.

**Fix.** A lasting node remembers its lock file's inode (`os/own_folder`). It compares that before and after each write, before it makes a folder or removes a file, and every second.
If the file is missing or another, it exits, which is as safe as any crash. An I/O error ends nothing. The check lies in `write_file`, so no writer can forget it.

**Test.** `test_a_node_ends_once_its_folder_is_no_longer_there`.

**Cost.** Two calls of `stat` for each file. A node whose folder is away even for a moment has to be started again.
