# How long a client waits for a node

## The problem
A paused node, or one behind a cut, accepts a connection or swallows it and then says nothing. The client can't tell that from a
busy node or a slow link. Every request is safe to repeat, so giving up early is never wrong; it only wastes work.

## What was tried
Three nodes on one loaded 32-core machine, with the first listed node stopped by SIGSTOP. The last column is a `submit` of 1.3 GB of
inputs that the cluster already had, with no node stopped.

| time allowed for a try | `status`, three runs | `result` | large `submit` |
|---|---|---|---|
| always 8 s (d8c57a7) | 8.08, 8.09, 8.06 s | 8.41 s | not measured |
| 1 s, doubled after each try without an answer (f343a72) | 1.06, 1.05, 1.05 s | 1.38 s | 6.5 s, with timeouts |
| the same, but 8 s for a submission, after a cheap call has found a live node (34c1c45) | as above, not measured again | | 4.3 s, with none |

The fixed limit cost every command 8 s for as long as the node stayed paused, since a command is a new process and remembers nothing.

The wrong guess in the second version was that every call to the leader is cheap. Before it accepts a submission, the leader has the
inputs looked for on the nodes. That outlasted the 1 s and 2 s tries, and each repeat started the search again.

A fixed limit has a second fault, which we found by reading and did not reproduce. Bytes in a socket's buffer look like silence, so on
a slow enough link a large piece would never get through. Pieces now start at 4 s and double up to 64 s.

We did not build hedged requests. They would cut the remaining second, at the price of a thread for each call.

## When to give up for good
`submit` and `result` outlast any outage, since a cluster may be restarting after a power cut, and they say what they wait for. A
cluster of which no node has ever answered is more likely down or mistyped, so that fails after 10 s.

A temporary cluster's nodes never come back, but the leader doesn't know that, and would wait for their pieces. So `adhex run` tells it
to forget each node whose process has ended. With three of five nodes killed at 0.6 s, four such runs ended with exit code 3 after
about 7 s. With one of three killed, the run gave the undisturbed digest.
