# seats-1: empty disks were said to lack room

**Found** by a model that tested the fix of [witness-3](witness-3.md), which caused it. One of three machines in three zones was down.

**Cause.** The warning spoke of room whenever the other zones could not save.

**Fix.** It does so only if a disk is full, and otherwise says that too few machines are up.

**Test.** `ZoneWarnings.AskWhetherTheOthersCouldSave`, and `keepers/empty_disks_are_said_to_lack_room`.
