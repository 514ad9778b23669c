"""How far a job that sleeps is from its dense run, where that is hardest: near a perfect fit.

    python bench/band_error.py WORK_FOLDER [--shape 256 256 160] [--noise 0.1] [--threads 4]

A slab of the Larchmont kind is paced at a corner, so it stands for one eight times as large that is
paced at its centre. Its recordings are its own map plus white noise.
"""

import argparse
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import numpy as np

SPACING = 0.125


def write_tissue(work: Path, shape: list[int]) -> dict[str, str]:
    x, y, z = (SPACING * axis for axis in np.indices(shape, sparse=True))
    along = 0.35 * (1 - 0.2 * (1 + np.sin(x / 5 + 1) * np.cos(y / 7) * np.cos(z / 4 + 2)) / 2)
    angle = np.radians(-60 + 120 * z / 64) + 0 * along
    fields = {
        "sigma_l": along,
        "sigma_t": along / 4 * (1 - 0.1 * np.sin(x / 6 + y / 9 + z / 5)),
        "fibres": np.stack([np.cos(angle), np.sin(angle), 0 * angle], -1),
    }
    for name, values in fields.items():
        np.save(work / f"{name}.npy", values)
    return {name: f"{name}.npy" for name in fields}


def run(options: argparse.Namespace, name: str, job: dict[str, Any]) -> Path:
    out: Path = options.work / name
    shutil.rmtree(out, ignore_errors=True)
    out.with_suffix(".json").write_text(json.dumps(job))
    command = [options.adhex, "run", out.with_suffix(".json"), "--out", out, "--json"]
    result = json.loads(subprocess.check_output([*command, "--threads", str(options.threads)]))
    print(f"{name}: share {result['computed_share']:.3f}, {result['dense_reruns']} dense reruns")
    return out


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path)
    parser.add_argument("--adhex", default="build/bin/adhex")
    parser.add_argument("--shape", type=int, nargs=3, default=[256, 256, 160])
    parser.add_argument("--steps", type=int, default=4000)
    parser.add_argument("--noise", type=float, default=0.1, help="ms")
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)

    stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    job: dict[str, Any] = {
        "kind": "forward",
        "accept": ["unreached-tissue"],
        "grid": {"spacing": SPACING},
        "time": {"dt": 0.025, "steps": options.steps},
        "tissue": write_tissue(options.work, options.shape),
        "beat": [{"stimulus": [stimulus]}],
        "resources": {"save_every": 0},
    }
    times = np.load(run(options, "forward", job) / "activation_0.npy")
    noise = options.noise * np.random.default_rng(0).normal(size=times.shape)
    np.save(options.work / "observed.npy", times + noise)
    job |= {"kind": "gradient", "beat": [{"stimulus": [stimulus], "observed": "observed.npy"}]}
    band = run(options, "band", job)
    dense = run(options, "dense", job | {"time": job["time"] | {"dense": True}})
    for name in "activation_0.npy", "grad_sigma_l.npy", "grad_sigma_t.npy":
        found, right = (np.nan_to_num(np.load(out / name)).ravel() for out in (band, dense))
        errors = [np.linalg.norm(found - right, p) / np.linalg.norm(right, p) for p in (2, np.inf)]
        print(f"{name}: {errors[0]:.1e} in the 2-norm, {errors[1]:.1e} in the largest entry")


if __name__ == "__main__":
    main()
