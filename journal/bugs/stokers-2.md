# stokers-2: no node stands in for a keeper that had a listed node's old address

**Found** by a model working as a tester.

**How it shows.** A listed node has moved, and a later machine has its address, a name of its own and a seat. In a power cut that machine's disk is emptied. The cluster waits for its old name, and the new node exits after 30 s, saying that the address is the listed node's.

**Cause.** `check_stranger` lets a new name take a listed address only if a leader answers, also after `avoid_namesake` has made that name up. So the stand-in of [stewards-2](stewards-2.md) never starts.

**Not kept.** Skipping that check once the listed name has been found elsewhere. It lets one more kind of new node stand in, and so widens the loss that [ushers-4](ushers-4.md) describes: the keeper may only be late, while another has an old disk.

**Fix.** [A seat names its machine](../seats-and-machines.md), so the cure no longer widens the loss.

**Test.** `archives/no_stand_in_at_a_listed_address`.
