# units-8: third copies of kept results left every new job unsaved

**Found** in 0.6.0 by a model working as a tester. Three disks were 60% full with two copies, and full with three. Every save of a new gradient failed, and a crash in reverse cost a full rerun.

**Cause.** The leader counted third copies as room, but only inputs and results displaced them.

**Fix.** A disk that is too full for a checkpoint gives up third copies, and holds the offer meanwhile. Each node tells how much room that would give, and plans count on it.

**Test.** `ThirdCopies.MakeWayForASaveThatIsOfferedOnce`.

**Cost.** On such disks, results lack some third copies while jobs save. If the other holders don't confirm theirs, offers wait for up to 5 s.
