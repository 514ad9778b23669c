# rooms-2, rooms-3: later jobs' inputs locked out an earlier job for ever

**Found** by a model that tested the fixes of [bounds-1](bounds-1.md) and [spare-3](spare-3.md).

**How it showed.** A queued job's result took nine tenths of the room, on disks with other files. A later job's inputs were taken at once, and the earlier one then waited for a removal, with nothing to remove (rooms-2). A sweep of acoustic gradients filled the disks with its recorded traces, and the running job before it could not write its result (rooms-3).

**Cause.** Since spare-3, a result of over 7/8 of the room claimed nothing, though it would start. The other guard compared with the disks' whole size, other files included (rooms-2). Traces, lists and masks counted as 0 bytes (rooms-3).

**Fix.** New inputs leave the largest waiting result that has room, up to the first job that needs a removal. Each node says what removing all its pieces would free, and the other guard uses that. Traces count in full, and lists and masks from below.

**Test.** `FillingDisks.InputsLeaveItToAQueuedJobThatOnlyJustFits`, `FillingDisks.InputsWaitWhereOtherFilesLeaveNoRemovalThatCouldHelp`, `InputBytes.*`, and two cases in `rooms/`.

**Cost.** One field is appended to a node's capacity. `submit` waits in more cases on nearly full disks, as when other files leave an earlier job of its queue no room.

**Left.** Inputs that were admitted count as coming for 15 s, so slow uploads side by side may overbook. That is by reading, and has not been seen.
