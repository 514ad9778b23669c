# moved-2: after two moves, a job saved twice the bytes

**How it showed.** On [sixteen machines](../sixteen-machines.md), the job with four moves saved 34 GB, and the others 15 to 17.

**Cause.** After its second interruption a job expects more faults, and saves every second for a minute. Moves counted as such. Nine of that job's 30 saves in reverse then fell between two folds, where a save also holds the gradient's accumulators, uncoded. That comes to about 2 GB for each.

**Fix.** The leader marks an interruption that is a move, and the driver expects no faults after one.

**Test.** `PlannedMove.AndASecondOneMakeSavesNoMoreFrequent` in `test_sim`.
