# records-1, operator-10, known-2, leads-6: forked records were compared by position

**Found** by four models: one reviewing the records, one the project's known limits, one testing the operator's tools, and one following up leads.

**Seen.** The first machine of a cluster that had grown from one host started from an empty or old disk, founded records alone, and the two sound keepers followed it.
A keeper that knew of an earlier `restore` outranked a later one. A node that slept through a fresh start spread its old leader, whose term was higher. A lone keeper that `restore` had replaced served its old records.

**Cause.** A higher position or term was taken for a later one. A lone keeper, an order and a fresh start each fork the history, and then it is not.

**Fix.** A roster has a list of *marks*. One is added at the first start, at each setback, and when one voter becomes two. Equal lists compare by position, a prefix is earlier, and others are rivals (`etcd/lines`).

- A node follows the line of its `known`, which it reads before it hears anyone. It takes a rival's nodes for absent, and a rival's copy for a bad disk.
- A lone voter that meets a rival asks its seats, and gives way unless that line is dead. Nodes of a dead line join one that serves, or that has a seat for them. Other rivals stay apart, and `status` warns.
- Whatever loses is set aside. An unread folder of etcd stays.
- Every message between nodes and leaders names its sender's line, and is dropped in another. A node that changes line forgets its leader, members and jobs, and joins as a new process, so that no epoch runs twice.
- This is safe only because one voter saves nothing ([records-3](records-3.md)), which also gives the replaced keeper of leads-6 a partner to wait for.

**On the way.**

- Checking one step of descent fails once the lone keeper restarts again, and "the serving side wins" fails after a power cut.
- A leader that claimed again at each new mark would have ended the jobs that run while a second machine joins. The mark of a growth is the lone voter's life, so its leader can name it in advance, and an old disk can't.
- Filtering leaders by name is not enough: the old disk has the real leader's name, and would answer a review.
- A dead line's node must also join a rival that does not serve yet, since that may be waiting for it.
- A second keeper may lose power between its first vote and noting it in `known`. So a copy with later marks and two voters speaks for its node.

**Tests.** `Lines` and `Setback` in `tests/unit/etcd` tell the stories on the model and on real etcd, and `Forked` in `tests/unit/node` those of the leaders.
`ForkFaults` is a seeded model of grown clusters, unmarked disks, sleepers and orders. It catches the planted bugs `compare-by-position` and `follow-whoever-serves`.

**Cost.** Each control message is copied once more, and carries some dozens of bytes. A lone keeper's unsaved jobs may be set aside.

**Left.** If the first machine starts alone and new machines join it before any old one answers, both lines may save. That can only be reported.
A disk of a lost line that had two voters also stays apart, since it alone could restart that line.
A disk from 0.2.0's time alone is told from the real records only once those have restarted under this release.
