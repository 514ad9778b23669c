# many-5: one machine that kept restarting took most of every other node's core

**Found** by a model working as a tester of 0.6.0.

**How it showed.** Three machines kept 61,000 pieces each. While a drained, empty machine died and started every 1.5 s, a job on the three had 38 to 40% of its pace.

**Cause.** The layout hashed every member's state and incarnation, and at each change of it every node asked about all its pieces.

**Fix.**

- The layout leaves out what becomes of a member that takes no copies.
- A survey after a change passes over each piece that the same holders have all confirmed, unless one of them has since restarted or ceased to have any copy. So the same holds for a machine that is not drained. The survey of every minute still asks about all.
- The leader's look for lost results, which each change also starts, rests for 0.1 ms after each piece.

**Test.** `AnEmptyMember.*`.

**Cost.** 8 bytes of memory for each piece. After a change, a node still works out each of its pieces' holders, and asks about its first 512. In a cluster that keeps a million pieces of results, the look for lost ones takes 100 s longer. `result` and `status ID` look at their job at once, as before.
