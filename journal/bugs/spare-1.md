# spare-1, spare-2: third copies and new room

**Found** by a model that tested the fixes of [bounds-3](bounds-1.md) and [repair-1](repair-1.md).

**How it showed.** Full disks got room again, and `status` said nothing of 196 pieces that lacked third copies. Two disks were replaced, and four results lost (spare-1). On full disks, pieces kept one copy for minutes after a machine's loss, while over a thousand third copies were dropped and made again (spare-2).

**Cause.** Only the survey, once a minute, noticed new room, and it counted none of those pieces. The room that was made for a last copy was kept for nobody, and its rescue came back only after 10 s.

**Fix** (`store/repair_room`).

- A node remembers the pieces whose third copy was given up or found no room, and offers four of them each second. Once one is taken, all are in the shortfall, and are offered.
- For 30 s after a request for room, a disk keeps twice what it would free from offers that are `spare`. Repair's offers of precious pieces all begin so. One that ends with fewer than two copies is repeated without the mark, so no second copy is ever refused for it.
- In the minute after a change of the nodes, a rescue that has asked for room tries again after 1 s.

**Test.** `ThirdCopies.AreInTheShortfallAsSoonAsThereIsRoomAgain`, `ThirdCopies.LeaveTheRoomThatWasMadeToLastCopies`, and two cases in `spare/`.

**Cost.** While disks are full, each node offers four pieces a second to the others in vain. A little new room brings the warning for as long as it takes to offer all.

**Left.** The warning comes a second or two after the room. It comes later if few of a node's pieces can use that room.
