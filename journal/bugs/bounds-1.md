# bounds-1, bounds-2, bounds-3: queues stood for ever on full disks

**Found** by a model that tested the fix of known-5.

**How it showed.** A sweep finished behind a long job (bounds-1), or behind one that waited for a node (bounds-2). Its results took that job's room, and could not be removed before that job had ended. The cluster's only job waited for ever for the room that its inputs' third copies took (bounds-3).

**Cause.** The disks filled with what nobody could remove: results and inputs that are not released, and third copies.

**Fix.** What can't be removed may take only the room that nobody before it needs.

- A job behind others in its queue leaves the whole result of every running job, and the largest of those before it that have not begun (`queues/disk_claims`). Offers are up to 10 s old, so what came in the last 15 s is counted as well, and an eighth of the room is left spare. The first job of a queue is judged as before.
- Its new inputs do the same, and `submit` waits. A script may remove nothing until it has submitted all, so they never wait for a removal, unless an earlier job could not end beside them even on empty disks.
- A paused gradient claims nothing against a job that its caller may be waiting for.
- Nodes that are down or draining, and failing disks, offer no room. Nodes that share a disk count it once.
- Third copies count as room. A write that finds no two disks asks the full ones to make some (`store/repair_room`). They drop a copy as they do a surplus one: it is marked as leaving, two other machines then read theirs afresh, and a leaving copy is never confirmed. So two holders can't each go on the other's word.

A first version let inputs in while the running job lacked room. It does so for a moment whenever third copies have to go, and three inputs then took its margin.

Counting three copies would have been shorter, but refuses jobs that take between a third and a half of the disks. Letting only the third holder drop leaves the first two full when all blocks are on one node.

**Test.** `FillingDisks.*` and `Disks.*` in `unit/node/room_test.cpp`, `ThirdCopies.*`, and the four cases in `bounds/`.

**Cost.** On full disks a piece that had three copies may fall to two. When the disks are nearly full, a queue's jobs run one by one, and `submit` may wait for the earlier ones: what a running job has written is counted twice. Two short messages for each third copy.

**Left.** Sizes are lower bounds, as in known-5. The inputs of the first job of each queue wait for nothing, so many queues together can still fill the disks, and so can other files or the loss of a disk. Cancelling a later job then frees its inputs, but results that are not released go only with the job before them.
