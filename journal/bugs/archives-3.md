# archives-3: old disks gave an id twice while the archive failed

All disks were set back to a snapshot from before job 2, and the archive was unmounted. The next job got id 2. Once the archive was back, the first job 2 counted as a stranger, and a restore left it out, though `status` had said that the archive had it.

**The cause.** Only the archive can tell a leader that all disks are old. A leader that could not read it waited 3 s, and then trusted its own count.

| cure | verdict |
|---|---|
| wait for the archive | rejected on paper: a failing archive would stop jobs |
| restore the stranger under a new id | rejected on paper: its user's id would still mean another job, and all its pieces would need new names |
| skip the ids that the archive may have | built |

**The fix.** A leader that has not read the archive skips 500,000 to a million ids before its first job. That *gap* counts as forgotten, as after a restore, so the archive's jobs in it are never freed, `status` lists them, and a restore brings them back under their own ids.

Skipping alone was not enough. The old disks' term is lower than the archive's, so they would leave it alone, and the restore would lose the new job instead. So records with a gap that the archive's head lacks take the archive over: they skip its ids and its terms too. They also adopt its gaps, so two living sides can't take it from each other in turn.

**What it does not reach.**
- The lost records had given over 500,000 ids since the snapshot, one by one.
- The lost records had a gap of their own. Only the random lengths then keep the two apart: with n jobs on both sides together, ids meet with a chance of about n in 500,000.
- The snapshot is from before a restore. The cluster can't tell that from a restore elsewhere, so it leaves the archive alone, and `status` counts all its jobs as behind.
- The old disks run with no archive in their file.

Where ids do meet, a restore gives the later job, as before.
