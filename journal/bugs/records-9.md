# records-9: one fault during a planned change of keepers stopped the records for good

**Found** by a model that reviewed the records.

**Seen.** Of five machines, one keeper was drained and another died: nothing was served. A lone keeper got newcomers whose etcd port was closed, and stayed stopped after they were switched off.

**Cause.** A leaver was removed before its successor was added. A lone keeper gave a vote to a member that had never run.

**Fix.** The successor comes first. The leaver goes without one if there is no candidate, or once it has waited for 30 s and no learner is at work.

Adding a plain fourth member would have moved the hole: the quorum is three from then on, and the newcomer starts only once it has its seat. So every vote that raises the quorum, from one, three or five voters, goes to a learner
that has just reported a write. etcd alone would promote a dead one. etcd gives the vote before the roster shows it. From an odd number, each write is still on a majority of the other seats, so a restart does without the learner.
From an even number that would not hold, and the quorum does not rise, so there the newcomer votes at once. No voter is removed while a learner has a seat.

At first the leaver's wait began again whenever a keeper missed one look at its etcd, and so never ran out. A story on the model showed it.

**Tests.** `tests/unit/etcd/seats_test.cpp`: a fault at each moment of a change on the model, and the stories on real etcd. The seeded faults drain keepers, and so pass through the learners too.

**Cost.** A drain takes about a second longer, and up to two minutes if the successor's etcd hangs. etcd before 3.4.14 can't read a log with a learner, and is refused; so are 3.5.0 to 3.5.2, which can skip an entry. Seats and reports have new fields.
