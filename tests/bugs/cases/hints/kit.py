"""What these cases share: the helpers of the cases on models and on numerics, and a run that
keeps its folder."""

import csv
import json
import subprocess
import tempfile
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from cases.numerics.jobs import ADHEX, _written, finish


def pace(x, y, **keys):
    return {"center": [x, y, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5} | keys


def run_file(path, out):
    """The exit code, the last line of JSON, the arrays, and the rows of residuals_0.csv."""
    ended = subprocess.run(
        [ADHEX, "run", path, "--json", "--threads", "2", "--out", out],
        capture_output=True,
        text=True,
        timeout=280,
    )
    table = Path(out) / "residuals_0.csv"
    return SimpleNamespace(
        code=ended.returncode,
        info=json.loads((ended.stdout.strip().splitlines() or ["{}"])[-1]),
        arrays={path.stem: np.load(path) for path in Path(out).glob("*.npy")},
        out=Path(out),
        rows=list(csv.DictReader(table.read_text().splitlines())) if table.exists() else [],
    )


def run_in(root, job):
    """Runs a job in a new folder under `root`, which stays."""
    folder = Path(tempfile.mkdtemp(dir=root))
    (folder / "job.json").write_text(json.dumps(_written(job, folder)))
    return run_file(folder / "job.json", folder / "out")


def sound(result):
    if result.code != 0:
        finish(False, f"a sound job ended with {result.code}: {result.info.get('error')}")
    return result
