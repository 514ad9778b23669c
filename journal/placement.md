# A greedy deal finds the amounts, and bisection deals them again

## The problem
The slowest node sets a job's pace, and each face between two nodes costs bytes on the wire. Blocks are few for each node, so shares
have to be whole blocks: bisection by ideal weights can't tell that 512 blocks on 100 nodes run no faster than on 86.

## Options
The greedy deal gives the next block to the node that would be done soonest. It is still in `src/placement/planner.cpp`, as the fallback
where bisection would overrun memory or lag by 10%; its column was measured by always taking it. Blocks are 128 x 128 x 64 and nodes
have 4 threads. Surface is in millions of cells on faces between nodes.

| blocks, nodes | nodes used | greedy alone | greedy, then bisection | time to plan, ms |
|---|---|---|---|---|
| 512, 128 | 128 | 14.6 | 8.4 | 0.9 |
| 512, 100 | 86 | 14.6 | 7.7 | 0.8 |
| 4,096, 1,000 | 820 | 125.8 | 95.6 | 10 |
| 32,768, 1,000 | 993 | 1,040 | 413 | 165 |

The times are single runs on a busy machine. The last is why the leader looks at large jobs less often.

One rule at first covered a lost node, a slow one, a drain and a newcomer: blocks stay unless their node would lag the best fresh plan
by 10%, and the rest are dealt as above. A local recovery needs more, since each block that moves must replay. So after a fault or for a
drain no survivor's block moves at all, and what is uneven is left to [the mover](moves.md). Losing one of 128 nodes moves 4 blocks.

## Wrong guesses
- Cutting along the longest axis at a plane between blocks seemed enough for even counts. For 216 blocks on 27 nodes it gave
  slabs, with 950,272 cells of surface against the cubes' 884,736 (c9e5369). Equal quotas now take the best factorisation first.
- An exchange between nodes was priced at 0.1 ms, so a job of 1,920 cells was spread over four nodes. On a heavily loaded machine it
  took 0.35 to 0.45 s on four, and 0.08 to 0.09 s on one, which is about 2 ms for each exchange, with its saves. The price is now 0.5 ms.
  It is a constant, and no cluster's own latency is measured.
- "The fewest nodes that are as quick as all" put 32 blocks on 16 of 30 nodes, since some node must take two anyway. That holds only if
  speeds are equal. On real machines the slowest of 16 doubled nodes sets the pace, where two quick ones could have taken the extra blocks.
  The mean node's time now counts too (384c346). The table above is from before that.
