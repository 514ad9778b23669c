# rolls-4: a `restore` beside a hung disk was confirmed, and then undone

**Found** by a model working as a tester, in the fix of [admin-11](admin-11.md).

**How it showed.** The only other keeper that answered had a hung disk. The command exited with 0, and results were saved afterwards. A power cut then cost the restoring node its disk. The old records came back, without those results.

**Cause.** An order waited only for the keepers that had noted it beforehand, so a keeper that could note nothing was not waited for. And a keeper counted as told once the new line was in its memory.

**Fix.** Both special cases are gone. An order's roster lists all the keepers that it has replaced (`Past::replaced`), and one counts only once its disk has the new line (`Report::line_on_disk`). As before, that one rule decides when the command is confirmed and when saving begins (`unaware_keepers`). A keeper that was off counts when it returns. `accept-loss` is the operator's word that the silent keepers are gone, so it lists only those that answer.

| not chosen | why |
|---|---|
| Refusing the order if too few keepers have noted it | The disk may hang just after the note, which the test also does |
| Listing only the keepers that answer, for `restore` too | A hung keeper would then stop all saving even after a sound one had returned |

**Test.** `Lines.NorWhileItIsOnlyInTheOtherKeepersMemory`, and both cases. Two stories had demanded a confirmation beside disks that take no writes (`Lines.NorIfASnapshotOfItsDiskStoodIn`, `NorIfItWasGivenOnANodeThatIsNoKeeper`). So had the three cases `keepers/unnoted_restore_*`. They now demand the error, and judge what follows as before. The warning in `NorUntilTwoOfFiveKeepersKnow` now also names the keepers that were off.

**Cost.** Beside such a disk the command exits with 1 after 15 s, or after a minute if that keeper is still reading its copy. Nothing is saved until that disk or another former keeper's has the new line, or the operator forgets them. A report has one more field.
