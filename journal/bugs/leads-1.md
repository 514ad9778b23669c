# leads-1: a fit whose state was out of reach for 2 s began again

**Found** by a model, that followed up other reviews' leads.

**How it showed.** Two machines started before their disks were mounted. They had the only copies of some pieces. Two seconds later the fit had no iterations, and all its sound copies were freed.

**Cause.** The driver took `lost` for final. It recorded an empty save, and for a lost input it refused the job for good.

**Fix.** In a lasting cluster the driver never gives up an input or a fit's state. It says that the job is stranded, and keeps looking. The leader shows such a job as `refused`, and records nothing of it, so the job goes on when a copy returns. Only a temporary cluster, whose disks never return, still goes back. The manual's systemd unit now waits for its mount.

**Test.** `SavedSteps.OnlyATemporaryClusterGivesUpAFitsIterations`, `Endings.AStrandedFitShowsAsRefusedUntilACopyReturns`, and the case `late_disks_restart_a_fit`.

**Cost.** If no copy ever returns, the job keeps its nodes' memory and its place in its queue until it is cancelled, and those who wait for it go on waiting. Its status says so. Releasing it would be wrong: a release is never taken back, and clients remove a job that is released as refused.

The first fix stranded a fit for good after `records restore`, since the backup named a state that had rightly been freed. Two other models found that with `test_its_backup_is_restored`. So a job that has saved nothing since a setback waits 30 s for a lost state, and then begins again and holds its old save. It waited 60 s for a lost input, and was then refused, which caused [keepers-7](keepers-7.md). `SavedSteps.AFitWhoseStateWasFreedBeforeASetbackBeginsAgain` shows the first.
