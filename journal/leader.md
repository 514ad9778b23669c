# The leader writes behind its memory, and every answer waits for a write

## The problem
A leader can be deposed without knowing it, and a commit can end with no answer and still take effect later. A deposed leader must
not confirm a submission, and must not say "no such job" of one that its successor took.

## Options
Only the chosen one was built. The others were ruled out by argument.

| option | why not |
|---|---|
| an etcd lease, and reads from memory while it holds | a paused leader wakes up believing in its lease, so reads depend on clocks |
| commit first, then change memory, in each handler | every handler needs a path for "unknown", and decisions made meanwhile see old state |
| take over when the leader's heartbeats stop | two keepers that reach etcd but not each other would depose each other in turn |

## The choice
The leader changes its memory at once. A recorder writes the changes in order, one transaction at a time, and everything that the
leader tells others waits behind them. Each transaction rewrites the claim, on the condition that it is as this leader left it. That
one rule does four jobs: it fences, it renews the lease, it proves for a read that the node still led, and it makes a transaction
with an unknown outcome safe to send again. Handlers have no failure path for the records at all.

The price is a write for each batch of reads, and 3.4 writes a second when idle. 1,000 simulated nodes that start together cost 17
transactions in their first 2 s, because joins share them.

The test with random faults makes one commit in five unknown, and lets some of those land up to 0.4 s late. Its 60 seeds passed on
the first run.

A keeper that hears nothing from the leader now takes over after half the limit. The claim must still have stood still for that long, so
two keepers that can't reach each other do not depose each other.

## What failed
- A refused connection ended the leader's lease at once, on the guess that only a dead process refuses. A firewall that rejects packets
  between two keepers does too. Each then took the other for dead, and in the simulator the lead was still changing hands after 10 s.
  Found by reading. Waiting one renewal even for a dead leader would have slowed every real failover. So a keeper instead remembers whom
  it replaced, and gives a lease to one that claims again without having been heard (2c83774). No real firewall was tried.
- A leader that was cut off until its keeper's seat had gone never rejoined. It was the root of its own tree, so it missed no parent,
  and it could no longer read the claim. A run in network namespaces found it; the unit tests never changed the keepers. Fixed in
  3527bf2.
- Removing a job forgot its token, on the guess that no copy of a submission lives that long. The Python client removes a result
  within milliseconds, and the simulator found a late copy that made the job again. Tokens now stay for ten minutes.
- A known token with another job returned the earlier job. It is now refused (61ffa01).
