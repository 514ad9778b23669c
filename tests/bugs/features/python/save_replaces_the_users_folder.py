"""Result.save() into an empty folder must keep that folder, as `--out` does: its mode, and
whoever works in it."""

import os
import tempfile
from pathlib import Path

import adhex
from cases.access.lab import verdict
from cases.harness.cluster import job

with tempfile.TemporaryDirectory() as root:
    result = adhex.run(job(Path(root, "job.toml")), threads=1)
    private, disk, faults = Path(root, "private"), Path(root, "disk"), []
    private.mkdir(0o700)
    os.umask(0o022)
    os.chdir(private)
    result.save(".")
    if (mode := private.stat().st_mode & 0o777) != 0o700:
        faults.append(f"a folder of mode 700 becomes {mode:o}")
    if not os.path.exists("result.json"):
        faults.append("after save('.') the working folder is a deleted one")
    os.chdir("/")
    (disk / "lost+found").mkdir(parents=True)
    try:
        result.save(disk)
    except OSError as error:
        faults.append(f"a new file system's folder gives OSError: {error.strerror}")
verdict("save_replaces_the_users_folder", "; ".join(faults), "the folder is kept")
