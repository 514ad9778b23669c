# bits-6: in two zones, one cut link stopped every request about jobs

**Found** by a model working as a tester. The fix of [witness-1](witness-1.md) caused it, and stays, since it prevents a loss.

**Cause.** The second zone's only keeper could not reach etcd's leader, so it could witness nothing. The cluster's lead moved to the node that reaches both, but etcd's did not.
The keeper that tends the seats had the same flaw. At an end of the cut, it unseated the witness after 10 s, or after ten minutes if no node was spare, and could never seat it again.

**Fix.** Where one zone has most seats, a keeper leaves etcd's lead and the tending to one that misses fewer nodes (`better_linked`). The keepers' questions already named the nodes that they miss. A silent candidate for a seat is now asked in every round, so that it counts too.

**Tests.** `Witness.OutlastsACutLinkToTheKeeperThatLeadsEtcdAndTends`, for which the model got a leader of etcd, and `network/cut_link_between_two_zones_stops_all_jobs`. `GuardFaults.NorDoesItInTwoZones` runs the seeded faults with zones, which none did before.

**Cost.** etcd drops the writes that are under way at a hand-over, and they are sent again.

**Not done.** A firewall that closes only etcd's port, and only between those two machines, moves no lead, by reading. Moving it for any member that lags would start a slow newcomer's snapshot again each time. `status` warns.
