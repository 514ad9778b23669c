# No etcd member ever restarts

## The problem

Three plain etcd 3.4.23 members, A, B and C. C is down while A and B acknowledge a write. A goes down, and B comes back from an
earlier image of its disk. B and C elect a leader and answer a linearizable read without the write, and without an error.
`tests/unit/etcd/unguarded_test.cpp` does exactly this. B can't notice: anything that it might check was rolled back too.

## Options

Only the last was built. The others lost on paper.

| option | why not |
|---|---|
| Restart from disk, after peers have vouched for a counter on it | The counter would have to move with every vote and entry. |
| Rejoin as a learner, then promote | A new identity with an empty log is already safe as a voter, and once the old member is out, the newcomer isn't needed for a quorum. Learners add a state in which a node can crash. |
| After a power cut, `--force-new-cluster` on the best disk, and serve from it | It keeps the old cluster's and member's ids, so nothing fences the old members. |
| Parse the WALs to find the most advanced log | It ties us to etcd's private format, and membership would have to be read from uncommitted entries. |
| **Members live once; the whole roster founds a new generation from a copy** | |

Founding needs no durable promises, which could be rolled back like anything else. A life is a random number in memory and enters
one generation at most. A generation is seeded only after all its lives have entered it, so when it was planned they were all
idle at once: the old generation was dead, and no rival can get the same lives.

The price is a copy of all records at each restart. With 200,000 records of 500 bytes, a rejoin took 7.1 s and a restart of all
three 24 s. With a handful of records they take 0.4 to 1.0 s and 0.5 to 1.3 s.

## The second write

A copy is read with `--force-new-cluster`, which drops the entries above the disk's commit index. etcd syncs an entry before it
acknowledges it, but not the commit index (etcd-io/raft, pull request 300). So just after a write, only the leader knows that it is
committed. Killing all three at that moment and emptying the leader's disk:

| | acknowledged writes lost | a commit, medians of seven runs |
|---|---|---|
| answer at once | 20 of 20 | 1.4 to 2.3 ms |
| answer after a second write in the same term | 0 of 20 | 2.7 to 7.2 ms |

The second write carries the commit index to a majority's disks. It also makes copies comparable by revision alone. The losing
side remains as the planted bug `answer-unconfirmed`.

## What the seeded model found

The first 60 seeds passed, and hid all of these.

- **Shrinking to one keeper.** With two machines left after a drain, the roster went down to one, as for a cluster made with two.
  Of 1,500 seeds, eleven ended refusing to serve (the six that I traced all had this cause), and one **lost a write**: the lone voter's
  disk was rolled back while the roster still promised two holders. A cluster that began with three now keeps two.
- **A newcomer looked like an emptied disk.** "Has no copy" was the test for a bad disk, so a keeper that had a seat but no
  records yet, plus one really empty disk, stopped the cluster (seeds 2953 and 3136). Each folder now draws an identity, which
  its seat names.
- **Two removals at once.** etcd's changes of members take no conditions, so two keepers that both believed it their turn could
  remove one member each. I had seen this race, thought it too narrow to matter, and listed it as a limit. In 10,000 seeds with two
  emptied disks, one left a lone voter and **lost a write**. A removal now first marks its seat in the roster, conditionally, and no
  other is chosen until that seat is gone. The steps of a change are now pure logic, which the model and the real code share.

The fixes are 6e0d23e, 2a78dd6 and 19e3a53. After the last, 6,000 seeds passed with one old or empty disk a round, and 6,000 with
two empty ones. The double removal had shown in about one seed of 10,000, so that alone proves little; a story in `guard_test.cpp`
now forces it.

## What real etcd found

- A start took about 2.3 s, and I expected the election to be the cause. etcd's log showed 1.0 s before that: founding members
  ask each other whether they have run before, while their ports are open and not yet served. Starting them 80 ms apart gives
  0.5 to 0.9 s.
- Losing etcd's leader cost 3.01 to 3.02 s, which was our own timeout: a write passed to a dead leader is never answered.
  A waiting call now watches the raft term, and the cost is 1.0 to 1.8 s.
- Two keepers undid each other's changes. After each change of roster they dropped all reports, and each took that for the other's
  silence. The model allowed it, since it is safe; only the log showed the waste.
- At the level `warn`, etcd logs a line for every call through its gateway with a named certificate. The level is now `error`.

With a 1 s election timeout and pre-vote, three members and 16 spinning threads on two cores had no election in 40 s, and the
slowest write took 0.18 s.

The client is libcurl. A call that can be abandoned needs its multi interface, and it polls, so a leader's thousand connections
can't push it past the descriptors that `select` takes.

## The guard, step by step
etcd assumes that a member's disk remembers all that the member has promised. If one holder of a write is down and the other returns
with an old disk, etcd drops that write without an error. A node can't tell that its disk is old, so no disk is ever trusted to vote.

1. **A member lives once.** Each start of etcd has a new identity and an empty log. What an ended member left is read in isolation,
   and becomes the node's *copy*.
2. **The roster** lists who may vote, and is stored among the records. A node gets its seat before it may start a member.
3. **With a quorum alive,** a returning node's old member is removed and a new one added.
4. **Without one,** the remaining members stop. Once every node on the roster of the best copy is idle, they found a new
   *generation*: a new etcd cluster, filled from that copy. It is filled only when all of them have entered it, so there can't be two.
5. **Every answer waits for a second write.** etcd does not sync the fact that an entry is committed until the next entry comes.
   Only a keeper's look at who leads does not wait, and may be out of date, since it leads to nothing but a conditional write.
6. **Every node is a witness.** It remembers the latest roster and position that it has seen served, and writes them to disk
   when the roster changes and every 30 s. Keepers that have forgotten that position can't start again below it.

Revisions hold the generation in their upper bits, so they only grow.
