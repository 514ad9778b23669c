# reruns-3: the simulator took a fit's second search for a stuck job

**Found** by a model that ran new seeds with `--moves`. Eight of seeds 9200000 to 9200099 failed as stuck.

**Cause.** The audit was wrong. It takes each saved coarse evaluation for an advance, but stopped counting once a fit's first search had ended. Since [pulls-3](pulls-3.md) a second may follow. On a slow node its coarse evaluations took 50 s each, and each was saved, for longer than the 10 minutes that a job may stand still.

**Fix.** The audit counts those of all searches. Its limit is as before, and so is what counts as giving up a save.

**Test.** All those 100 seeds now pass, and the eight fits end with their undisturbed bits.
