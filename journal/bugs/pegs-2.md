# pegs-2: a second movie fills the smaller of two zones if that has several machines

**Found** by a model that tested the fix of [sieves-1](sieves-1.md), which does not reach it.

**How it shows.** Six equal machines are in zones of four and two. A movie starts that the smaller zone has no room for. It stands still, and another user's `submit` waits.

**Cause.** `holds` credits that zone with the room of third copies that lie in the other.

**Fix.** Each node already reports a third of the bytes of its pieces that have three copies. So the sum over all nodes is one copy of those pieces, which each of two zones must keep. A zone can give up three times its own sum, less that. This also replaces the rule for a zone of one machine.

**A wrong guess.** Crediting each zone with just its own nodes' reports still let the movie start, since those count copies that the zone must keep.

**Test.** `Disks.OfOneOfTwoZonesGainNothingFromTheOthersThirdCopies`, and `disks/second_movie_fills_a_zone_of_two_machines`.
