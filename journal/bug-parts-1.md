# parts-1: a keeper that died as five restarted stopped the cluster

**Found** by a model that tested real nodes.

**Seen.** After a power cut, one of five keepers boots and dies for good under 3 s before the last one boots. The other four served nothing, and `status` did not name it.

**Cause.** Its last report was still fresh, so it got a seat in the founding, which waits for every seat. Nothing gave that founding up, and four of five restart only once they are idle.

**Fix.** The founder gives up after 15 s of a seat's silence, unless anyone seeds or serves. The others do so if it is the founder that is silent. The minute for the fifth then begins, and the warning names it.

**Test.** `Lines.AlsoIfTheFifthDiesAsTheyRestart`, with each keeper as the one that dies. All five failed before.

**Cost.** A founding begins again if a keeper is paused or cut off for 15 s in its midst.

**Left.** The finder's second trigger, which has no case: the fifth is late, one of the four dies as they begin to go on without it, and the fifth then boots. By reading, the rest now name the dead one, but still wait for it or for `accept-loss`. `was_about_to_found` can't tell their founding from an order's, since both add a mark and `await_order` merges their seats.
