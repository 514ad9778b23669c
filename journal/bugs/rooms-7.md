# rooms-7: beside many full disks, a piece kept more than three copies

**Found** by a model that tested the fix of [rooms-1](rooms-1.md). It saw up to 12 copies.

**How it showed.** In a test of the store, a piece lay on the last three of 40 full disks. It got a fourth copy, and all four holders reported for ever that it lacked copies. Filling 30 equal disks, with and without a loss, never gave more than four; the 12 were not reproduced.

**Cause.** An offer tries only 16 full disks, so it never reached the holders behind those, not even its own node.

**Fix.** Once repair has been refused that often, it also asks its own node, those that confirmed the piece last time, and 16 more by lot. So the holders find each other within some offers, and the surplus goes as any does. Asking all disks was rejected: on 1,000 full ones, each second copy after a loss would wait for 1,000 calls.

**Test.** `ThirdCopies.AreFoundBehindMoreFullDisksThanAWriteTries`.

**Cost.** Up to 20 more calls in such an offer, and three names in memory for such a piece.

**Left.** A surplus copy can still be made before the others are found. That takes longer the more disks are full.
