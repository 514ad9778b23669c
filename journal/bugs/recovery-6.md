# recovery-6, promises-3: long stretches of work were never saved

**Found** by two models, that tested recovery and checked the promises.

**How it showed.** A gradient of 64 short beats ran for 81 s with no save. Faults that kept coming held a coarse fit in its trust, and `verify` at its start, for ever.

**Cause.** The pacer aims a second ahead, which is past a short beat. Coarse probes and `verify` never saved.

**Fix.**

- If a save is overdue, the next beat opens with one at its first tick, and ends only once that is recorded or has failed. In a beat of one segment the record names only the beats before.
- A fit commits before each coarse probe. Each epoch anchors the recordings again, but only the first probe's anchoring is in the receipt. The coarse grid is always made after a `Prepare` with the fitted fields, so it does not depend on what the epoch ran before.
- `verify` commits after each run, if its last commit is recorded. It never waits for a disk, and starts again if a piece is lost. A move waits for that commit.

**Test.** `ShortBeats.*`, `UnsavedStretches.Verify*` and `CoarseFit.ItsTrustGoesOnFromEachProbe`, which compare digests and receipts after a loss at every save. The cases `short_beats_are_never_saved`, `coarse_trust_is_never_saved`, `verify_is_never_saved` and `faults_hold_a_coarse_fit`.

**Cost.** Short beats wait for one save every 3 s or more. A coarse trust writes the fitted fields once, and waits for a small record before each probe. `verify` writes a few fields after each run.

Left: one run of `verify`, one coarse evaluation, and the last probe with the trust's blurs are each still one piece of work.
