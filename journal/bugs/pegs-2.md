# pegs-2: a second movie fills the smaller of two zones if that has several machines

**Open.** **Found** by a model that tested the fix of [sieves-1](sieves-1.md), which does not reach it.

**How it shows.** Six equal machines are in zones of four and two. A movie starts that the smaller zone has no room for. It stands still, and another user's `submit` waits.

**Cause.** `holds` credits that zone with the room of third copies that lie in the other.

**Not tried.** Limiting each zone to its own room and its own third copies. A node would have to say what its zone can give up.

**Test.** `pegs/second_movie_fills_a_zone_of_two_machines`, which is expected to fail.
