# archives-1: after an upgrade, an archived fit began again

- **Found by** a model, working as a tester.
- **How it showed.** New numerics give a job another hash, and so another folder. A lasting cluster goes on from the last iteration, and the archive did not.
- **Options.** Leaving the numerics out of the hash would put a mixture of two releases under the name of an undisturbed run. Hashing the job again with each earlier version finds nothing once a release also prepares the file otherwise, with other blocks or another tuning.
- **Fix.** A fit with no state of its own looks at the job that each other folder stores with its inputs, and compares it as a stored `--key` is compared. It submits that job, upgraded, whose hash is its own. Inputs that this release prepares with other bits are read from the archive. The leader takes the last iteration from the earlier folder, which it only reads.
- **Chosen against.** A finished fit is not taken up: the changelog may have told its user to run it again.
- **Tests.** `upgrades/new_numerics_lose_a_fit`, and `AnUpgradedFitTakesOnlyTheIterationAndLeavesTheEarlierFolderAlone`. Both make the earlier folder with this release, since no other has archives.
- **Cost.** A fit that starts afresh lists each folder of its archive, and reads one entry there.
