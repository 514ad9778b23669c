# second-3: under a new leader, a job that had given up its turn stopped all turns

**Found** in 0.6.0 by a model working as a tester. A short job still waited 60 s after the leader's restart.

**Cause.** Turns were not recorded. The waiting job seemed to have lost its nodes, came first, and blocked the others as in [units-3](units-3.md).

**Fix.** A job's record has its turn: how long it has lasted, whom it has passed, and to whom it was given.

**Test.** `OneAtATime.ATurnEndsInTimeThoughLeadersComeAndGo`.
