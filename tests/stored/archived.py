"""The jobs of archived-N.tar.xz, of whose cluster only the archive is left."""

import shutil
from pathlib import Path

from harness import adhex, lasting_cluster, wait_until, write_job


def leave_an_archive(root: Path) -> None:
    """It holds a finished gradient and an unfinished fit. Each has its result beside it."""
    slab = {"shape": (10, 6, 4), "blocks": (3, 1, 1)}
    gradient = write_job(root / "gradient", steps=200, **slab)
    fit = write_job(root / "fit", kind="fit", steps=12_000, **slab)
    adhex("run", fit, "--out", root / "result-2", "--threads", 1)
    with lasting_cluster(root / "cluster", 3, more=("--archive", root / "archive")) as cluster:
        cluster.result(cluster.submit(gradient, "--key", "monday"), root / "result-1")
        wait_until(lambda: cluster.json("status")["archive"]["jobs_behind"] == 0)
        cluster.submit(fit)
        wait_until(lambda: cluster.json("status", 2)["archive"]["has"] not in ("", "the inputs"))
        state = cluster.json("status", 2)["state"]
        cluster.cut_power()
    assert state == "running"
    shutil.rmtree(root / "cluster")
