"""`adhex run` and its node both get SIGTERM, as at a Slurm job's time limit, at `systemctl stop`
and at a shutdown. The manual says that SIGTERM "ends a fit at its last iteration, writes that,
and exits with 1". With `control` only `run` gets it. Needs no root."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

from cases.harness.hosts import ADHEX, job, until
from cases.network.net import CONTROL, verdict

with tempfile.TemporaryDirectory() as folder:
    path, out, log = (
        job(Path(folder) / "job", "fit", (32, 24, 16), 700, (2, 1, 1), iterations=500),
        Path(folder) / "out",
        Path(folder) / "log",
    )
    run = subprocess.Popen(
        [ADHEX, "run", path, "--out", out, "--threads", "2"],
        stdout=(file := log.open("w")),
        stderr=file,
        env={**os.environ, "TMPDIR": folder},
    )

    def rows():
        return sum(
            line.split()[0].isdigit() for line in log.read_text().splitlines() if line.strip()
        )

    try:
        assert until(lambda: rows() > 3, 100) and run.poll() is None, log.read_text()
        nodes = [
            int(pid)
            for task in Path(f"/proc/{run.pid}/task").iterdir()
            for pid in (task / "children").read_text().split()
        ]
        for pid in [run.pid, *nodes * (not CONTROL)]:
            os.kill(pid, signal.SIGTERM)
        code = run.wait(60)
    finally:
        run.kill()
    verdict(
        code == 1 and (out / "sigma_l.npy").exists(),
        f"after {rows() - 1} iterations: exit code {code}, {len(list(out.glob('*')))} files; "
        f"{log.read_text().splitlines()[-1]}",
    )
