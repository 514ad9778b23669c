"""All disks go back to a snapshot from before the archive's last job. The cluster starts without
its archive, or with `empty` on an empty one, and takes a job. The archive is then restored. No id
may give another job's result. In `control` the disks stay as they are. With `early` the
snapshot is from before the cluster had an archive."""

import shutil
import sys

from cases.vault.kit import CONTROL, conclude, job, lab

EARLY = "early" in sys.argv

with lab(archive=not EARLY) as c:
    c.result(c.submit(job(c.root / "first")))
    assert EARLY or c.catch_up()
    c.stop()
    shutil.copytree(c.dir / "nodes", c.root / "snapshot")
    if EARLY:
        (c.archive / "cluster").mkdir(parents=True, mode=0o700)
        c.file.write_text(f'archive = "{c.archive}"\n' + c.file.read_text())
    c.start()
    archived = c.submit(job(c.root / "archived", seed=1))
    digest = c.result(archived)
    assert c.catch_up()
    c.stop()
    if not CONTROL:
        shutil.rmtree(c.dir / "nodes")
        shutil.move(c.root / "snapshot", c.dir / "nodes")
    (c.root / "empty/cluster").mkdir(parents=True, mode=0o700)
    text, setting = c.file.read_text(), f'archive = "{c.root}/empty"' * ("empty" in sys.argv)
    c.file.write_text(text.replace("archive = ", setting + " # "))
    c.start()
    newer = c.submit(job(c.root / "newer", seed=2))
    before = c.result(newer)
    c.file.write_text(text)
    assert c.records("restore", "--archive")[0] == 0
    c.stop()
    c.start()
    c.whole()
    assert c.result(archived) == digest
    after = c.result(newer, limit=20)
    conclude(
        after != before and not after.startswith("exit") and f"job {newer} gives another result",
        f"job {archived} is back, and job {newer} gives {after[:100]}",
    )
