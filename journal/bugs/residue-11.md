# residue-11: slow uploads filled the disks, and no job was taken

**Found** by a model working as a tester.

**How it showed.** Eight `submit`s shared a link of 4 Mbit/s for 45 s. All disks filled with parts of their inputs, and there was no job to remove.

**Cause.** The leader forgot an upload after a fixed time, and gave its room to the next ([rooms-5](rooms-5.md)).

**Fix.** The client repeats its submission every 10 s while it uploads. The leader renews the claim for the inputs that are still missing, without weighing it again. A new leader learns of the upload in the same way. No message has changed.

**Tests.** `FillingDisks.AnUploadKeepsItsRoomForAsLongAsItsCallIsRepeated` for the leader. Only the case, `saves/slow_uploads_overbook_the_disks`, shows the client's part.

**Cost.** One submission, with a search for its inputs, for each 10 s of an upload.

**Left.** Inputs that are sent ahead of their job still count for a fixed time. They are lent only a third of the room, and only while half of the disks is free.
