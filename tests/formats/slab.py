"""A small job whose files a test replaces one at a time."""

from pathlib import Path
from typing import Any

import numpy as np
from harness import adhex, adhex_json

SHAPE = (9, 7, 5)
SPACING = 0.3
ORIGIN = (-0.6, 0.0, 0.3)

_random = np.random.default_rng(0)
# Every value is exact in half precision, so each floating type holds the same field.
SIGMA = _random.integers(20, 40, SHAPE) / 128
FIBRES = _random.integers(1, 9, (*SHAPE, 3)) / 8
MASK = np.ones(SHAPE, bool)
MASK[6:, 4:] = False
TIMES = _random.integers(-200, 200, SHAPE) / 16
TIMES[2, 3, 1:3] = np.nan
ARRAYS = {"mask": MASK, "sigma_l": SIGMA, "fibres": FIBRES, "observed": TIMES}


def affine() -> Any:
    matrix = np.diag([SPACING, SPACING, SPACING, 1.0])
    matrix[:3, 3] = ORIGIN
    return matrix


def write_slab(folder: Path, grid: str = f"origin = {list(ORIGIN)}", **files: str) -> Path:
    """Writes the job. Each array is the clean .npy, unless `files` names another."""
    for name, array in ARRAYS.items():
        if name not in files:
            files[name] = f"clean_{name}.npy"
            np.save(folder / files[name], array)
    job = folder / "job.toml"
    job.write_text(f"""kind = "gradient"
[grid]
spacing = {SPACING}
mask = "{files["mask"]}"
{grid}
[time]
dt = 0.05
steps = 80
[tissue]
sigma_l = "{files["sigma_l"]}"
sigma_t = 0.1
fibres = "{files["fibres"]}"
[[beat]]
observed = "{files["observed"]}"
stimulus = [{{ center = [-0.6, 0, 0.3], radius = 1.3, duration = 2, amplitude = 0.5 }}]
""")
    return job


def digest(job: Path) -> str:
    """Runs the job into a new folder beside it."""
    out = job.parent / f"out{len(list(job.parent.glob('out*')))}"
    return str(adhex_json("run", job, "--reference", "--out", out)["digest"])


def refusal(job: Path) -> str:
    """The message of a job that must be refused as bad input, and leave no folder."""
    before = set(job.parent.iterdir())
    message = adhex("run", job, "--reference", "--out", job.parent / "refused", code=2).stderr
    assert set(job.parent.iterdir()) == before
    return message


def doubt(job: Path, name: str) -> str:
    """What the doubt of that name found, or "". The tests accept every doubt."""
    notes = adhex_json("check", job)["notes"]
    return "".join(note for note in notes if f"(accepted: {name})" in note)
