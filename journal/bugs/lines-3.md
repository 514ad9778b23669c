# lines-3: five keepers never restarted with two disks from before a fresh start

**Found** by a model that tested the fix of [keepers-5](keepers-5.md), which caused it.

**Seen.** Nothing was served after a power cut, and the warning named the same five nodes for both sides.

**Cause.** A restart went on without the first such node only. The warning listed each side's seats, not the nodes that follow it.

**Fix.** It goes on without as many as the roster bears bad disks, while two voters are left. The warning names the followers.

**Test.** `Lines.FiveRestartWithTwoDisksFromBeforeAFreshStartAndNameThem`.

**Kin.** In seed 2197 of `ForkFaults.WhatAnOrderDropsIsSetAside`, a node still said `too much is lost` after a good `accept-loss`. A node that was no longer needed for a restart kept its last verdict.

**The model** had no five keepers, and ended a fork before it checked that the others restart. It now has both (`ForkFaults.FiveKeepersBearTwoBadDisks`).
