# Heartbeats go through a tree, and the leader probes before it blames

## The problem
No node's traffic may grow with the cluster, and a message costs a small machine about 0.1 ms. A stalled node also silences its
neighbours, so a report of silence does not say who is at fault.

## Star or tree
The star is the same code with `fan_out` in `src/control/cluster_state.cpp` set to 4,096. All figures are simulated, with a silence limit of
1.5 s, one seed each.

| | star, 64 nodes | star, 1,000 | tree of 16, 64 | tree of 16, 1,000 |
|---|---|---|---|---|
| peers of the busiest node, when idle | 63 | 999 | 31 | 31 |
| its messages a second | 504 | 7,992 | 248 | 248 |
| a killed node until the next epoch, s | 1.43 | 1.43 | 1.43 | 1.46 |
| a killed leader until a call is answered, s | 1.55 | 1.58 | 1.56 | 1.55 |

The star would take most of a one-core leader. The tree costs no time, because a parent reports a child after half the limit and the
leader's probes run during the other half. A node keeps the slot that it got when it first joined. A tree by sorted name would have
changed every node's parent again and again while a cluster starts.

## Blame
One message does all the probing: it follows a route that ends at the leader. The route (node, leader) tests a node both ways, and
(a, b, a, leader) tests a link. Keeping every reported pair apart without a test was the simpler option. It was not built, since a
node that was paused for a moment would be cut from all its neighbours, and 512 blocks on 127 nodes take a quarter longer than on 128.

A verdict needs five unanswered probes as well as the time, so a leader that wakes from a pause marks nobody down.

## What failed
- A node that could speak but not hear was never doubted unless a neighbour reported it, since its parent still got heartbeats. The
  full simulator found a job that hung this way. Such a node now reports itself (ba60278).
- That case is still the slowest, at 4.5 s against 1.5 s, because bytes that keep coming may mean an answer stuck behind a large
  message.
- Real kills took 2.1 s where the simulation took 1.5 s, which first looked like a late timer on a busy machine. `cluster.toml` sets the
  limit to 2 s.
