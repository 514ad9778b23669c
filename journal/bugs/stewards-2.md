# stewards-2: keeper that named itself stops a restart

**Found** by a model working as a tester. It is open.

**How it showed.** One bad disk stops a cluster's restart, if its keeper named itself.

**Test.** `stewards/keeper_that_named_itself_stops_a_restart`, which is expected to fail.
