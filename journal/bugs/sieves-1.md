# sieves-1: a second movie still filled the smaller of two zones

**Found** by a model working as a tester.

**How it showed.** With the zones a, a and b, a movie started that b had no room for, and another user's `submit` waited.

**Cause.** The fix of [ledgers-2](ledgers-2.md) counted the room that third copies would give up, though they were all in the other zone.

**Fix.** The only machine of one of two zones limits the room to its own.

**Test.** `Disks.OfALoneZoneGainNothingFromThirdCopiesAndLimitNothingOnceDrained`, and `disks/second_movie_fills_the_smaller_zone`.

**Cost.** None.

**Left.** A smaller zone of several machines is still credited with third copies that may lie in the other.
