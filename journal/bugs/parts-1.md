# parts-1: a keeper that died as five restarted stopped the cluster

**Found** by a model that tested real nodes.

**Seen.** After a power cut, one of five keepers boots and dies for good under 3 s before the last one boots. The other four served nothing, and `status` did not name it.

**Cause.** Its last report was still fresh, so it got a seat in the founding, which waits for every seat. Nothing gave that founding up, and four of five restart only once they are idle.

**Fix.** The founder gives up after 15 s of a seat's silence, unless anyone seeds or serves. The others do so if it is the founder that is silent. The minute for the fifth then begins, and the warning names it.

**Test.** `Lines.AlsoIfTheFifthDiesAsTheyRestart`, with each keeper as the one that dies. All five failed before. The case is `keepers/keeper_dies_as_five_restart`.

**Cost.** A founding begins again if a keeper is paused or cut off for 15 s in its midst.

## The second trigger

**Seen.** The fifth is late, one of the four dies as they begin to go on without it, and the fifth then boots. The rest waited for the dead one.

**Cause.** `was_about_to_found` took their own founding for an order's, since both add a mark.

**Fix.** It passes a founding that only began a restart with four seats. Had that one saved, three of its disks would show it. An order's note never looks so: see [orders-9](orders-9.md).

**Test.** `Lines.AlsoIfOneOfTheFourDies...` and the case `keepers/keeper_dies_as_four_go_on`. Both failed before. A tester showed the same on its own, as chores-2.

**Left.** By reading: if the dead one alone had got the copy of the four, and comes back, it stays apart, and `status` warns of a fork. Once the four have served, they are the keepers, and a restart waits for all of them.
