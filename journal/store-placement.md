# Where a piece's copies go

## The problem
A save writes one piece for each block and item, and counts only when the last of them is on two
machines. In the Larchmont run that is 67 to 268 MB for each machine, over links of 100 to 340 MB/s.
The busiest link therefore sets the time of a save. The pieces must also be found again after any
node, the leader included, has been lost.

## Options
**Location records.** The leader, or etcd, lists each piece's nodes. A save of 512 blocks would add
thousands of locations, and each repair would be a write. The list can also be wrong, as when a node
comes back with an old disk, so a reader needs a search anyway. Not built.

**Rendezvous hashing of each piece.** It needs no records and moves little when members change, but
it is balls into bins. With the second copy of each block on a random other node, the busiest node
took this many times the mean (median of 200 draws, by a script and not on a cluster):

| nodes | blocks on each | busiest node |
|---|---|---|
| 128 | 4 | 2.5 |
| 512 | 1 | 5 |
| 1,000 | 1 | 5 |

Each node would also connect to new peers for each save.

**A ring of successors**, chosen. A piece starts at the node that computed it and goes on to the next
node in a ring of hashed names. Each node takes exactly one other's copies, which a test checks for
1,000 nodes, and uses one connection. Inputs have no such home, so a rendezvous hash picks where they
start. They are written once, and their unevenness is paid once.

The price: when a node is down, its successor takes two nodes' copies until it is back. And two
neighbours in the ring that fail together lose all of one node's checkpoints, where random placement
would lose a few pieces of it. One lost piece spoils a save as surely as many, so the ring has fewer
fatal pairs: one for each node.

Saved steps have since given up some of that, to take turns among four successors: see [save-bytes.md](save-bytes.md).

## Dropping a surplus copy
Without records, a node decides alone that its copy is surplus, by a view that may be old. Two nodes
whose views differ can each see the other's copy and drop their own. So a node marks its copy as
leaving before it asks the others, and never confirms a copy that is leaving. The last node to start
asking then has confirmers that stay. With the mark taken out, the test that gives five nodes random
views fell below two copies on its first seed.

## Wrong guesses
The simulator found both, in 2 of 30,000 seeds.

- "Every member says no" seemed enough to call a piece lost, given that any reply from a later view
  raises doubt. A node that had been cut off from the start knew only itself. It asked itself twice
  and told a client that a saved result was lost. The second round now uses a view that the leader
  has just confirmed.
- A node that its view shows as down is in no piece's list of holders, so all its copies looked like
  surplus. The survey knew that, but work queued earlier did not, and dropped an input's third copy.
  The other two were then damaged.
