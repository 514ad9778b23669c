# admin-14: one hung disk stopped the restart of three keepers

**Found** by a model working as a tester of 0.6.0.

**How it showed.** One of three keepers' disks hung as they restarted. Nothing was served after 110 s, although an empty disk in its place is borne.

**Cause.** A keeper that could not read its disk counted as absent, and only five keepers go on without one.

**Fix.** A keeper that fills its seat, and has answered for a minute without reading its disk, is the one bad disk that three keepers bear. The other two go on as four of five do: as a setback, so that its records are kept if they turn out to be later. That minute counts only while it answers. With the existing count, which includes silence, a late keeper would have been passed over in the seconds that it needs to read a sound disk.

**Tests.** `GuardStory.TwoOfThreeRestartIfTheThirdIsBackWithAHungDisk`, `ALateThirdStillGetsItsMinuteToReadItsDisk` and `TwoOfThreeWaitForAHungDiskIfOneOfThemHasLostItsOwn`.

**Cost.** A sound disk that takes over a minute to read counts as bad. If a second keeper has an old disk and the third had lagged, the last jobs are then missing until it has been read.

**Left.** A node whose disk hangs before it can start is silent, and three keepers wait for it.
