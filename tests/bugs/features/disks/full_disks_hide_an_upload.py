"""Of 36 machines, 31 have small disks, which the cluster's own jobs fill. Five have room to
spare. Needs root."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cases.harness.cluster import Cluster, job
from cases.store.shop import CONTROL, field, pieces, verdict

if os.getpid() != 1:  # Its mounts and processes end with it.
    os.execvp(
        "unshare",
        [
            "unshare",
            "--mount",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            sys.executable,
            "-u",
            *sys.argv,
        ],
    )

NODES, ROOMY, JOBS, SHAPE, PATIENCE = 36, 5, 8, (128, 64, 64), 100

c = Cluster(Path(tempfile.mkdtemp(prefix="case-")), NODES)
small = [c.data(node) for node in c.nodes[ROOMY:]]
try:
    for data in small:
        data.mkdir(parents=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={64 if CONTROL else 2}m", "small", data],
            check=True,
        )
    c.one("cluster", "up", "--dir", c.dir, "--nodes", NODES, "--threads", 1, "--memory", "512MiB")
    failure = None
    for number in range(JOBS):
        before = pieces(c, "input-")
        file = job(
            c.root / "job.toml",
            "forward",
            SHAPE,
            10,
            (8, 4, 4),
            field(c.root / f"sigma{number}.npy", SHAPE),
        )
        file.write_text(file.read_text().replace("observed=10.0\n", ""))
        code, lines = c("submit", file, limit=PATIENCE)
        if code != 0:
            said = c.stderr.strip().splitlines()[-1:]
            copies = [
                len(files) for name, files in pieces(c, "input-").items() if name not in before
            ]
            nodes = c.one("status")["nodes"]
            failure = (
                f"submit {number + 1} "
                f"{'still waits' if code is None else f'exits with {code}'}. "
                f"{len(copies)} of its 128 pieces are stored, "
                f"each on {min(copies, default=0)} machines or more. "
                f"{sum(n['state'] == 'up' for n in nodes)} nodes are up, "
                f"{sum('full' in n['note'] for n in nodes)} are full, "
                f"and {sum(n['free_disk'] > 1 << 30 for n in nodes)} have over 1 GiB free {said}"
            )
            break
        c.until(lines[-1]["id"], lambda s: s["released"], PATIENCE)
        time.sleep(3)
finally:
    c.kill(*c.nodes)
    for data in small:
        subprocess.run(["umount", "-l", data], capture_output=True)
    shutil.rmtree(c.root, ignore_errors=True)
verdict("full_disks_hide_an_upload", failure, f"{JOBS} jobs were taken and ended")
