# vault-11: an entry that landed late counted on packs that were being removed

**Found** by a model that read the archive's code.

**How it showed.** In the simulator only. A result's entry was not listed after its put, so the writer removed the packs. The entry then landed, the next try took it for sound, and the removal landed last. The job was shown as archived without its arrays.

**Cause.** Each try began with a new look at the folder, and forgot what the last one had given up.

**Fix.** A job's `JobCopy` remembers those entries, and writes the state again.

**Test.** `ClusterArchives.AnEntryThatLandsLateDoesNotCountOnPacksThatAreBeingRemoved`.

**Cost.** None.

**Left.** If the leader also changes between the two, only its round of checks finds the missing packs.
