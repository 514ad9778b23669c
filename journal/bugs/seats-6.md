# seats-6: two leaders took turns for good

**Found** by the simulator, on seed 7300146 with three zones.

**How it showed.** A link between two of five keepers was cut. Each led for 24 s, marked the other down and took over its job, which never ended.

**Cause.** A leader resigned for a keeper that reached more nodes, but any keeper could then take the lead. The one that had not heard it for long was always first.

**Fix.** For ten minutes after it has given way, a keeper waits two leases before it claims, so every other keeper comes first.

**Tests.** `HalfWorking.KeepersThatGiveWayDoNotHandTheLeadToEachOther`, and `keepers/two_leaders_take_turns`. A model later showed it on three real nodes, where the third now leads after two turns.

**Cost.** If only such keepers are left, a lost leader is replaced after two leases.
