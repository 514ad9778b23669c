# network-3: a leader with bad links kept the lead

**Found** by a model, in a review of the network.

**How it showed.** The leader was cut from two of five machines. The other four could hold the job, which waited for as long as the cut lasted.

**Cause.** Only the leader's own probes decide who is down, and it led for as long as it reached etcd.

**Fix.** Every four limits, the other keepers call the members that are down, with long messages. One that gets an answer counts all that it reaches, and the leader then counts in the same way. It steps down if a keeper reaches strictly more at two or more looks in a row, and the differences add up to four.

**Test.** Three tests of `HalfWorking`, and the case `leader_with_bad_links_holds_a_job`.

**Cost.** Two new messages. Keepers dial the members that are down every 8 s. The change takes 15 to 40 s.

At first any two looks sufficed. One cut link between two keepers then cost another election after 16 s, which `KeepersThatAFirewallMakesSeemDeadToEachOtherSettleOnALeader` caught. Left: a better keeper that can't reach the leader can't tell it so, and any keeper may win the election, so it may take several.
