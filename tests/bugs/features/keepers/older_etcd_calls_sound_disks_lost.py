"""A cluster has run with etcd 3.5 on PATH, and is started with 3.4, as after a move to the
bundle. It serves its jobs, or says that the records are of a newer etcd. The control starts it
with 3.5 again.

NEWER_ETCD names a program etcd of 3.5 or later. Without it, apt fetches that of Debian 13 into
the case's own folder."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cases.harness.cluster import cluster, job


def newer_etcd(folder):
    if "NEWER_ETCD" in os.environ:
        return Path(os.environ["NEWER_ETCD"]).resolve()
    debian = Path("/etc/apt/sources.list.d/debian.sources").read_text().split("\n\n")[0]
    for name in "sources", "lists/partial":
        (folder / name).mkdir(parents=True)
    (folder / "sources/debian.sources").write_text(
        re.sub(r"(?m)^Suites:.*", "Suites: trixie", debian) + "\n"
    )
    own = {
        "Dir::Etc::sourcelist": "/dev/null",
        "Dir::Etc::sourceparts": folder / "sources",
        "Dir::State::lists": folder / "lists",
        "Dir::Cache": folder,
    }
    apt = ["apt-get", *(f"-o{key}={value}" for key, value in own.items())]
    for words in ["update"], ["download", "etcd-server"]:
        subprocess.run([*apt, *words], cwd=folder, check=True, capture_output=True)
    subprocess.run(["dpkg-deb", "-x", next(folder.glob("*.deb")), folder], check=True)
    return folder / "usr/bin/etcd"


def outcome(folder):
    usual = os.environ["PATH"]
    assert "Version: 3.4." in subprocess.check_output(
        [shutil.which("etcd"), "--version"], text=True
    ), "this case needs etcd 3.4 on PATH"
    os.environ["PATH"] = f"{newer_etcd(folder).parent}:{usual}"
    with cluster(3) as c:
        ids = [
            c.one("submit", job(c.root / "job.toml", sigma=sigma))["id"] for sigma in (0.25, 0.3)
        ]
        assert all(c.one("result", id, "--out", c.root / id)["saved"] for id in ids)
        time.sleep(6)
        c.one("cluster", "down", "--dir", c.dir)
        if "control" not in sys.argv[1:]:
            c.env["PATH"] = usual
        _, lines = c.up(15)
        said = str(lines)
        code, lines = c("status", "--timeout", 10)
        if code == 0:
            served = [x["id"] for x in c("results")[1]]
            return served == ids, f"it serves the jobs {served}"
        said += lines[-1]["error"] + "".join(
            (c.data(n).parent / "log").read_text()[-300:] for n in c.nodes if not c.pids(n)
        )
        if not re.search("gone or damaged", said):
            return bool(re.search(r"3\.5|newer", said)), f"it says: {said[-200:]}"
        node = re.search(r"on (n\d)$", lines[-1]["error"])[1]
        c.one("records", "accept-loss", "--data", c.data(node))
        forgotten = [id for id in ids if c("status", id)[0] == 2]
        return (
            False,
            f"with three sound disks, `status` says that all are gone or damaged, and the "
            f"`accept-loss` that it advises forgets the jobs {forgotten}",
        )


with tempfile.TemporaryDirectory() as folder:
    holds, words = outcome(Path(folder))
print(f"older_etcd_calls_sound_disks_lost {'holds' if holds else 'FAILS'}: {words}")
sys.exit(not holds)
