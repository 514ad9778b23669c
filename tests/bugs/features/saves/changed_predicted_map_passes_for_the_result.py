"""A folder whose predicted map is changed or missing is taken for the result.

Trigger: `predicted_0.npy` in a fit's folder gets other values, and `predicted_0_low.npy` is
deleted. Then the same `run --archive` command is given again. Right: it refuses the folder, as it
does for any other array; or the folder has the true map again. The control changes `trust.npy`
instead."""

import os
import subprocess
import tempfile
from pathlib import Path

import adhex
import numpy as np
from cases.phases import kit

with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch)
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        cluster.run(kit.times_fit(cluster, iterations=3)).save(folder / "first")
    out = folder / "out"
    command = [
        os.environ["ADHEX"],
        "run",
        folder / "first/job.json",
        "--out",
        out,
        "--threads",
        "1",
        "--archive",
        folder / "archive",
    ]
    subprocess.run(command, check=True, capture_output=True)
    changed = out / ("trust.npy" if kit.CONTROL else "predicted_0.npy")
    true = np.load(changed)
    changed.unlink()
    np.save(changed, true + 20)
    if not kit.CONTROL:
        (out / "predicted_0_low.npy").unlink()
    again = subprocess.run(command, capture_output=True, text=True)
    is_mended = (
        np.array_equal(np.load(changed), true, equal_nan=True)
        and (out / "predicted_0_low.npy").exists()
    )
    said = [line.replace(scratch, "") for line in again.stderr.splitlines() if str(out) in line]
kit.end(
    "phases-5",
    again.returncode == 0 and not is_mended,
    f"with {changed.name} 20 off, the command exits with {again.returncode} and says {said}",
)
