# A plain `run` keeps a fit's iterations

**Problem.** `adhex run fit.toml --out result` kept everything in a temporary folder. A model that tested it killed a fit after ten iterations, as a reboot would, and the same command began again. `--archive` cured that, but only for a user who had thought of it beforehand.

**Design.** The fit gets an archive in `OUT.adhex-progress`, with `ArchiveUse::Keeps` in place of a second mechanism. The job's hash, the checksums, two runs at once and upgrades are therefore an archive's. `app/kept_progress` has the folder's life.

| option | why not |
|---|---|
| Give every fit a plain archive | Each short run would sync its inputs and result, and the result waits for that. A failing folder ends a run at its start, and holds a result for 20 s. Ctrl-C would park the job. One machine with an archive also plans its checkpoints for saves (`saves/room.cpp`) |
| Let the leader begin after some seconds by its own clock | Only a client may make a job's folder, so two clocks would race. The client now makes the folder, and then calls `begin_archiving` |
| Keep steps within an evaluation too | Checkpoints may be far larger than the result, on a disk that the user never offered, and the plan would change as above |
| A hidden folder, or one in a cache | The user would not find what takes the room |

These were judged from the code, and not built. A run under 5 s makes one `lstat` more, and nothing else.

**Room.** The folder must not be what fails a sound run. It is not made unless the disk has four times the job's estimate free. If the result can't be written, the folder is removed and the write is tried again.

**A changed job.** It leaves the earlier job's progress, and a note says so at the start. At first its result removed that too, since nothing else ever would. A model that tested it then gave a changed job by mistake, read "starts afresh", and pressed Ctrl-C. That wrote a result, and so deleted the killed fit. A folder that is left over costs less.

**The parents of `--out`.** The same tester found that a long fit made missing ones as private as an archive, so that colleagues could not read its result. They are now made first, as the result would make them.

**Test.** `tests/archive/test_kept_progress.py`.

**Left.** Python's `run` has no `--out`, and still needs `archive=`. A kill costs the evaluation that was under way.
