# remnants-1: a copy below the mount point passed for the archive

**Found** by a model working as a tester. It is what [seams-3](seams-3.md) had left.

**How it showed.** All nodes booted without the archive's mount, and saw a current copy or a shared empty folder there. Jobs were shown as archived, and were lost with the machines.

**Wrong guess.** That no fix is possible, since a moved or emptied archive looks the same. Its files do, but it is still on its mount.

**Fix.** Each node notes in its data folder the deepest mount point above the archive (`os/mount_note`). While that is no mount, each of its operations fails, as if the folder were absent. The check comes before and after the operation, since the mount may go in between.

**Wrong first try.** An idle cluster then said nothing of a node without its mount, where it had warned of the copy. The survey now names any node whose listing fails while another's succeeds (`Survey::blind_node`).

**Rejected.** An identity file, which a copy has too. The device, the inode or the mount's source, which change when a server is replaced.

**Test.** `RealArchive.IsOutOfReachWhileItsMountIsMissing`, and both cases in `remnants/`.

**Cost.** An operator who takes the archive off its mount and keeps its path must delete the notes. The warning names the file.

**Left.** A node that has never seen the mount has no note. Another file system on the same mount point passes, as a moved archive must.
