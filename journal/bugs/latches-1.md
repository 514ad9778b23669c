# latches-1: etcd's leader whose disk hung twice was given up

**Found** by a model that tested the second fix of [ballots-3](ballots-3.md). 0.4.0 has it too.

**How it showed.** The disk hung for 8 s, worked for 10 ms, and hung again. The member was given up, so the death of another machine left two sound ones of three with no quorum.

**Cause.** The look that the first hang had held up still said that the member led in vain. The guard let that word age past its limit while the second hang held up the next look.

**Fix.** A look whose write to the disk took over a second blames no leader. The guard needs two such looks in a row, since one may come just as a hang ends.

**Test.** `GuardStory.ALeaderOfEtcdStaysIfItsDiskHangsAfterOneLookInVain`, which failed before, and `keepers/disk_that_hangs_twice_costs_the_majority`. The limit of a second has no unit test.

**Cost.** A leader that really gets nothing confirmed, on a disk that also takes over a second for each write, is left to the limit of 15 s for a quorum that does not form.

**Left,** by reading. Two hangs in a row of 3 to 4 s each may still count, if the member learns of no other leader between them.
