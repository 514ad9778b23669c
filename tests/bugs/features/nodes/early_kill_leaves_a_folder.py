"""`run` is killed as soon as its temporary folder has a cluster.toml. The folder must go. The
control kills it three seconds later."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from cases.bounds.kit import forward
from cases.suspects.kit import CONTROL, until, verdict

with tempfile.TemporaryDirectory() as name:
    root = Path(name)
    job = forward(root / "job.json", [32, 32, 8], steps=9_000_000)
    for number in range(5):
        (scratch := root / f"tmp{number}").mkdir()
        run = subprocess.Popen(
            [os.environ["ADHEX"], "run", job, "--out", root / f"out{number}", "--threads=1"],
            env={**os.environ, "TMPDIR": str(scratch)},
            stderr=subprocess.DEVNULL,
        )
        assert until(lambda: list(scratch.glob("*/cluster.toml")), 30, 0.0001)
        time.sleep(3 * CONTROL)
        run.kill()
        run.wait()
    until(lambda: not list(root.glob("tmp*/*")), 15)
    left = [str(file.relative_to(root)) for file in root.glob("tmp*/*")]
    keys = sum("PRIVATE KEY" in file.read_text() for file in root.glob("tmp*/*/cluster.toml"))
verdict(left, f"{len(left)} of 5 runs left a folder, {keys} with the dead cluster's keys")
