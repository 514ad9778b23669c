"""Writes an archive for the tests beside it: make.py KIND-N.tar.xz.

KIND is format, busy, fitting, signals, archived or unreached. Run it with PYTHONPATH=tests/support.
ADHEX_PROGRAM is the release that stores.
Once a format has been released its archives stay as they are, and a new format gets new ones.
"""

import json
import os
import shutil
import signal
import sys
import tarfile
import tempfile
import tomllib
from collections.abc import Callable
from pathlib import Path

from archived import leave_an_archive, leave_unreached_points
from busy import keep_busy
from fits_to_signals import leave_fits_to_signals
from fitting import keep_fitting
from harness import LastingCluster, adhex, lasting_cluster, wait_until, write_job

# The records remember addresses. Nothing listens on this one when they are opened again.
OLD_HOST = "127.86.0.1"
# Keys, logs, and the space that etcd sets aside for its next log.
LEFT_OUT = (
    "*.pem",
    "cluster.toml",
    "client.toml",
    "ada.toml",
    "pid",
    "log",
    "etcd.log",
    "*.tmp",
    ".lock",
)


def use(cluster: LastingCluster, root: Path) -> None:
    """Leaves a gradient, a fit, a cancelled job, and a job that has saved in its reverse pass."""

    def job(name: str, kind: str, steps: int, extra: str = "") -> Path:
        return write_job(
            root / name, kind=kind, shape=(10, 6, 4), blocks=(3, 1, 1), steps=steps, extra=extra
        )

    def saved_in_reverse(job_id: int) -> bool:
        return bool(cluster.json("status", job_id)["saved_phase"] == "reverse")

    cluster.result(cluster.submit(job("gradient", "gradient", 200)), root / "result-1")
    cluster.result(cluster.submit(job("fit", "fit", 200), "--key", "monday"), root / "result-2")
    cluster.run("cancel", cluster.submit(job("cancelled", "forward", 10_000_000)))
    cut_short = cluster.submit(
        job("unfinished", "gradient", 20_000, "[resources]\nsave_every=8000")
    )
    wait_until(lambda: saved_in_reverse(cut_short))
    for node in cluster.nodes:
        cluster.signal(node, signal.SIGKILL)


def make(root: Path, work: Callable[[LastingCluster, Path], None]) -> None:
    file = root / "cluster/cluster.toml"
    with lasting_cluster(file.parent, nodes=3):
        pass
    shutil.rmtree(file.parent / "nodes")
    file.write_text(file.read_text().replace("127.0.0.1", OLD_HOST))
    more = ("--archive", root / "vault") if work is leave_fits_to_signals else ()
    with lasting_cluster(file.parent, nodes=3, more=more) as cluster:
        work(cluster, root)
    about = {"id": tomllib.loads(file.read_text())["id"], "by": adhex("--version").stdout.strip()}
    (root / "about.json").write_text(json.dumps(about))


def published(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return None if any(Path(member.name).match(name) for name in LEFT_OUT) else member


if __name__ == "__main__":
    os.environ["ADHEX_ACCEPT"] = "all"
    target = Path(__file__).with_name(sys.argv[1])
    with tempfile.TemporaryDirectory() as folder:
        kinds = {"format": use, "busy": keep_busy, "fitting": keep_fitting}
        kinds["signals"] = leave_fits_to_signals
        kind = target.name.split("-")[0]
        if kind == "archived":
            leave_an_archive(Path(folder))
        elif kind == "unreached":
            leave_unreached_points(Path(folder))
        else:
            make(Path(folder), kinds[kind])
        with tarfile.open(target, "w:xz") as archive:
            archive.add(folder, ".", filter=published)
