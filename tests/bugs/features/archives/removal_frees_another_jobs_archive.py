"""All disks go back to a snapshot, and run without the archive for one job, which so gets an
archived job's id. With the archive back, removing the new job must leave the old one's folder.
The control removes another job."""

import re
import shutil
import tempfile
import time
from pathlib import Path

from cases.harness.cluster import Cluster, job
from cases.suspects.kit import CONTROL, until, verdict


def finish(sigma):
    id = c.one("submit", job(root / "job.toml", sigma=sigma))["id"]
    c.one("result", id, "--out", root / f"out-{sigma}")
    return id


def settle():
    time.sleep(5)
    assert until(lambda: c.one("status")["archive"]["jobs_behind"] == 0, 60)


def restart(between=lambda: None):
    c.one("cluster", "down", "--dir", c.dir)
    between()
    assert c.up()[0] == 0


def set_back():
    shutil.rmtree(c.dir)
    (root / "snapshot").rename(c.dir)
    file.write_text(re.sub(r"(?m)^archive = .*\n", "", settings))


root = Path(tempfile.mkdtemp(prefix="case-"))
c = Cluster(root, 3)
c.env["ADHEX_ACCEPT"] = "all"
try:
    c.one("cluster", "up", "--dir", c.dir, "--threads=1", "--memory=1GiB", "--archive", root / "a")
    settings = (file := c.dir / "cluster.toml").read_text()
    first = finish(0.3)
    settle()
    restart(
        lambda: shutil.copytree(c.dir, root / "snapshot", ignore=shutil.ignore_patterns("*.sock*"))
    )
    old = finish(0.29)
    settle()
    (folder,) = [f for f in root.glob("a/cluster/*/*-*") if int(f.name.split("-")[0]) == int(old)]
    restart(set_back)
    new = finish(0.28)
    restart(lambda: file.write_text(settings))
    settle()
    before = len(list(folder.glob("*")))
    assert before
    print("ids", old, new, "warnings", c.one("status")["warnings"])
    c.one("remove", first if CONTROL else new)
    restart()
    settle()
    after = len(list(folder.glob("*")))
finally:
    c.kill(*c.nodes)
    shutil.rmtree(root, ignore_errors=True)
verdict(after < before, f"the job that nobody removed had {before} archived files, and has {after}")
