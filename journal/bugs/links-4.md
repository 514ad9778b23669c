# links-4: a machine that was known to stall still got copies

**Found** by a model that tested links and stalls.

**How it showed.** A gradient with `save_every = 48` kept 14 to 24% of its pace beside an idle node that stalled.

**Cause.** The view told the nodes of slow disks and links, but not of stalls.

**Fix.** The view has the finding, and `Member::is_slow_for` heeds it, for copies and reads alike.

**Tests.** `HalfWorking.ANodeThatStallsIsTheLastToBeAskedForPieces`, and `network/stalling_bystander_holds_a_job`, which kept 71 to 83% on busy cores.

**Cost.** One more field in the view.
