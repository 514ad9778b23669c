# orders-13: an older release's `restore` was taken for a return to that release

**Found** as a lead by reading, and then shown on real nodes by a model that had not written the code.

**Seen.** Under 0.3.0, two keepers were replaced, a backup was restored, and the cluster restarted twice. After the upgrade, the former keepers restarted from old disks and saved a job. When the present keepers came, the job was gone, with no warning.

**Cause.** An older release counts no saves, so its order shows only as a leap of 100 generations. Records that had leapt were taken to have known of everything. But the rosters look the same whether the leap came before the upgrade or after a return.

**Fix,** in four parts.

- `kin_of` no longer excuses a leap, so such records are rivals. That alone mends what was seen.
- A line then gives way only if half of its voters have made the leap with their own disks. One was enough before, so one wrong disk made two sound keepers of three give up a job.
- The roster lists the founders that took over from an older release, in a field that 0.3.0 hands on (its `passed`). A leap counts only if it has them all. 0.2.0 hands nothing on.
- So each disk also keeps a roster of its last generation in a file, `generation`, which older releases leave alone. What they wrote beside that file came after it, and a leap counts only if it knows every generation that saved. Our first try was to call every leap by 0.2.0 a fork, which brought back the false fork of a keeper that missed a true return.

A mark at each takeover would have told the same, but would set every copy aside at each upgrade. The clocks are one more guess, and 0.2.0 stored none.

**Test.** `Lines.OrIfTheirDisksAreFromBeforeARestoreByThatRelease`, `Lines.NorDoDisksWithSuchARestoreReplaceWhatWasSavedSince` and the case `keepers/disk_with_an_old_restore_replaces_later_jobs`. The case `keepers/two_disks_with_an_old_restore_replace_later_jobs` and `Lines.ButNotIfThatRestoreCameBeforeTheUpgrade` have the last part.

The file first held only the takeovers. A model that read the fix saw that snapshots of this release from before a real return would still lose a job. That is `Lines.NorIfAllHaveSinceGoneOnFromSnapshotsOfThisRelease`.
