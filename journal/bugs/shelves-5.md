# shelves-5: the last machine did not use its sound archive

**Found** by a model that tested the fix of [vault-6](vault-6.md), which caused it.

**How it showed.** Two of three machines were lost while the archive was behind. After `accept-loss` it never caught up, and a result went with the survivor.

**Cause.** Each term needed a witness on a second machine.

**Fix.** The records keep the term of the last head that was known to be in the shared folder. If no other machine answers, a folder with a head of that term counts.
A later term's head is not enough, since a leader writes its first to any folder that it finds.

**Test.** `ClusterArchives.TheLastMachineUsesOnlyAFolderThatOthersHadSeen`, and `archives/last_machine_cannot_use_the_archive`.

**Cost.** A stored field, `ForgottenRecord::shared_term`, and one write of the records in each term. The last machine first waits 10 s for another.

**Left.** A last machine that sees a copy of the folder with a head of that very term takes it for the archive.

**Since replaced** by the fix of [seams-3](seams-3.md).
