# mends-1: after an upgrade with a held save, every leader resigned

**Found** by a model working as a tester.

**How it showed.** A job had gone back behind its last save under 0.4.0. After the upgrade the cluster answered nothing. The fix of [cellars-5](cellars-5.md) caused it.

**Cause.** The job's lists were sealed before its held save was released, so the next check took that for a flipped bit.

**Fix.** They are sealed after it. The other changes of those lists were read for the same mistake.

**Test.** `Endings.AJobWithAHeldSaveGoesOnAfterAnUpgrade`, and `upgrades/upgrade_with_a_held_save_has_no_leader`.

**Cost.** None.
