# ballots-3: a witness whose disk hung gave up its vote

**Found** by a model that tested the fix of [seats-3](seats-3.md), which caused it.

**How it showed.** The disk of the second zone's only keeper hung for 25 s, and another keeper died meanwhile. The two sound machines of three then served nothing.

**Cause.** The only witness gave up a member that had lagged for 10 s, even though no other could start on that disk.

**Fix.** That rule is gone, and its test with it. seats-3 has since got another fix.

**Failed attempts.** The view's `disk_fails` can't tell the two apart, since a hang shows there only while pieces are in use. Next, a lagging witness wrote to its disk before each look at its member, and began its 10 s only once such a write had returned. The case then still failed in one run of two, for a cause that was not found.

**Test.** `Witness.WhoseDiskHangsKeepsItsVote`, and `keepers/hung_witness_costs_the_majority`.

**Left.** A hang of two minutes still costs the vote, as in 0.4.0.

**Open again.** The case failed in 2 of 12 runs, both before and after the second fix of seats-3. In the one that was read, the hung keeper was etcd's leader. It gave up its member after 8 s for getting nothing confirmed, and so left two keepers.

**A second fix.** That rule is for a leader whose heartbeats keep the others from an election. On a hung disk the heartbeats stop, and the others elect another, but the member still says that it leads. So it now counts as leading in vain only after its disk has taken a write, as with a member that stands still.
`VainLeader.IsNotBlamedUntilItsDiskHasTakenAWrite` shows that on real etcd, with a disk that refuses the write. `keepers/hung_leader_of_etcd_costs_the_majority` hangs the disk of that leader every time. It failed in two runs of two, and holds in five of five.

**Not chosen.** Keeping the member once others serve. If the second keeper dies as the hang begins (`early`), they never do.
