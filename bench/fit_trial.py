"""What the cases of fit_truth.py share: a job that holds its arrays, a run of it, and a score."""

import json
import os
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

PROGRAM = os.environ.get("ADHEX_PROGRAM", str(Path(__file__).parent.parent / "build/bin/adhex"))
SCAR = 0.3  # A planted scar's share of the healthy conductivity.
READ_AS_SCAR = 0.65

Array = NDArray[np.float64]
Mask = NDArray[np.bool_]
Job = dict[str, Any]
Scores = dict[str, float]


@dataclass(frozen=True)
class Run:
    summary: dict[str, Any]  # result.json
    arrays: dict[str, Array]


@dataclass(frozen=True)
class Trial:
    job: Job
    judge: Callable[[Run], Scores]


def run(job: Job, program: str = PROGRAM) -> Run:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)

        def save(array: Array) -> str:
            file = folder / f"{len(list(folder.iterdir()))}.npy"
            np.save(file, array)
            return file.name

        (folder / "job.json").write_text(json.dumps(job, default=save))
        out = folder / "out"
        command = [program, "run", str(folder / "job.json"), "--out", str(out), "--threads", "1"]
        accepting = os.environ | {"ADHEX_ACCEPT": "all"}
        done = subprocess.run(command, capture_output=True, text=True, env=accepting)
        if done.returncode:
            raise RuntimeError(done.stderr)
        arrays = {file.stem: np.load(file) for file in out.glob("*.npy")}
        return Run(json.loads((out / "result.json").read_text()), arrays)


def paced_job(mask: Mask, spacing: float, duration: float, site: Any, radius: float) -> Job:
    """A forward job that still lacks its tissue."""
    stimulus = {"center": [float(x) for x in site], "radius": radius, "duration": 2}
    return {
        "kind": "forward",
        "grid": {"spacing": spacing, "mask": mask},
        "time": {"duration": duration},
        "beat": [{"stimulus": [stimulus | {"amplitude": 0.5}]}],
    }


def as_fit(job: Job, tissue: Job, observed: Array, bounds: Job | None = None) -> Job:
    """A fit with default settings, by default of one factor."""
    bounds = bounds or {"scale": [0.1, 2.5]}
    return job | {
        "kind": "fit",
        "tissue": tissue,
        "beat": [job["beat"][0] | {"observed": observed, "offset": "fit"}],
        "fit": {"parameters": list(bounds), "bounds": bounds},
    }


def rms(values: Array) -> float:
    return float(np.sqrt(np.mean(np.square(values))))


def score_field(fitted: Array, truth: Array) -> Scores:
    """Both are shares of the healthy conductivity.

    `error` is the field's, as a share of a uniform field's. A scar holds at a Dice of 0.8. Uniform
    tissue holds if 98% of it is within 15%, and none of it would be read as scar.
    """
    found, scar = fitted < READ_AS_SCAR, truth == SCAR
    if np.ptp(truth) == 0:
        holds = not found.any() and np.mean(abs(fitted - 1) <= 0.15) >= 0.98
        return {"holds": float(holds), "least": fitted.min(), "most": fitted.max()}
    error = rms(fitted - truth) / rms(1 - truth)
    if not scar.any():
        return {"error": error}
    dice = 2 * (found & scar).sum() / (found.sum() + scar.sum())
    return {"holds": float(dice >= 0.8), "dice": dice, "error": error}
