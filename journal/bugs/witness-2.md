# witness-2: no warning while one of five keepers was dead and a zone was vital

**Found** by two models that worked as testers. It is also known as racks-2.

**How it showed.** With keepers as 2, 2 and 1, one died. `status` had no warning, and the loss of another zone within 10 s stopped the cluster.

**Cause.** The zones' warning counted seats, also dead ones, and the keepers' warning knew no zones.

**Fix.** `status` warns unless the keepers that work outside each zone are a majority of the seats. One that is down, silent or lagging does not count.

**Test.** `ZoneWarnings.CountOnlyKeepersThatCouldVote`, `disks/no_warning_though_a_zone_is_vital` and `keepers/dead_keeper_of_five_is_no_warning`.

**Cost.** None.

**Left.** A keeper that falls silent is counted for up to 1.5 s more.
