# flakes-2: a restore was refused because a second keeper had got its vote

**Found** by a test that failed once under load. A model traced it by reading.

**How it showed.** A restore soon after `accept-loss` said "the records have been restarted meanwhile".

**Cause.** A second vote adds a mark to the line. If that was under way as the order was judged, the order took the new mark for a restart.

**Fix.** The order knows that mark in advance, and accepts it from the same founder.

**Test.** `ClosingOrder.*`. The failure under load was not seen again, so this cause is inferred.

**Cost.** None.
