"""Times modest jobs as a user waits for them, in two builds by turns, and checks that they agree.

    python bench/everyday_jobs.py WORK_FOLDER OTHER_CLONE/build build

"Command" is the whole of `adhex run`. "Python" is `cluster.run` on a cluster that has already run
a job. Fits take different paths in different builds, so their last misfits are printed instead.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
from ventricles import relative_error

Job = dict[str, Any]
SPACING = 0.2
TOLERANCE = 1e-12
IN_PYTHON = """
import adhex, json, pathlib, sys, time
paths = map(pathlib.Path, sys.argv[2:])
first, job = (adhex.Job(json.loads(path.read_text()), path.parent) for path in paths)
with adhex.Cluster(**json.loads(sys.argv[1])) as cluster:
    cluster.run(first)
    start = time.perf_counter()
    cluster.run(job)
    print(time.perf_counter() - start)
"""
# Each has its kind, its shape and its steps.
JOBS = {
    "tiny": ("gradient", (23, 19, 11), 500),
    "small": ("gradient", (53, 41, 29), 1100),
    "sheet": ("gradient", (389, 277, 1), 4500),
    "forward": ("forward", (173, 141, 59), 2300),
    "fit": ("fit", (83, 71, 19), 1500),
    "sheet-fit": ("fit", (131, 109, 1), 2200),
}


def write_job(folder: Path, kind: str, shape: tuple[int, int, int], steps: int) -> Path:
    """Curved fibres, a slow patch, and two sites that are paced 3 ms apart."""
    folder.mkdir(parents=True, exist_ok=True)
    places = np.moveaxis(np.indices(shape), 0, -1) / np.array(shape)
    patch = np.exp(-np.sum((places - [0.6, 0.4, 0.3]) ** 2, axis=-1) / 0.04)
    fibres = np.cos(3 * places[..., [1, 2, 0]] + [0, 1, 2]) + np.array([1.2, 0, 0])
    np.save(folder / "sigma_l.npy", 0.31 - 0.15 * patch)
    np.save(folder / "fibres.npy", fibres * (np.array(shape) > 1))
    pace = {"radius": 1.333, "duration": 2, "amplitude": 0.5}
    sites = [
        pace | {"center": [1, 1, 0], "start": 0},
        pace | {"center": [0.3 * SPACING * shape[0], 0.8 * SPACING * shape[1], 0], "start": 3},
    ]
    observed = {} if kind == "forward" else {"observed": "truth/activation_0.npy"}
    sigma_l = "sigma_l.npy" if kind == "forward" else 0.22
    job: Job = {
        "kind": kind,
        "grid": {"shape": shape, "spacing": SPACING},
        "time": {"dt": 0.04, "steps": steps},
        "model": {"name": "mitchell-schaeffer"},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.11, "fibres": "fibres.npy"},
        "beat": [observed | {"stimulus": sites}],
    }
    if kind == "fit":
        job["fit"] = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}}
        job["fit"]["iterations"] = 12
    path = folder / f"{kind}.json"
    path.write_text(json.dumps(job))
    return path


def by_command(build: Path, size: dict[str, int], job: Path, out: Path) -> float:
    shutil.rmtree(out, ignore_errors=True)
    flags = [f"--{key}={value}" for key, value in size.items()]
    start = time.perf_counter()
    command = [str(build / "bin/adhex"), "run", str(job), "--out", str(out), *flags]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ended.returncode == 0, ended.stderr
    return time.perf_counter() - start


def by_python(build: Path, size: dict[str, int], first: Path, job: Path) -> float:
    paths = {"PYTHONPATH": str(build / "python"), "ADHEX_PROGRAM": str(build / "bin/adhex")}
    command = [sys.executable, "-c", IN_PYTHON, json.dumps(size), str(first), str(job)]
    ended = subprocess.run(
        command, env=os.environ | paths, capture_output=True, text=True, check=False
    )
    assert ended.returncode == 0, ended.stderr
    return float(ended.stdout)


def agreement(kind: str, outs: list[Path]) -> str:
    if kind == "fit":
        misfits = (json.loads((out / "result.json").read_text())["misfit"] for out in outs)
        return "misfits " + ", ".join(f"{misfit:.1e}" for misfit in misfits)
    error = max(
        relative_error(np.load(outs[1] / file.name), np.load(file))
        for file in outs[0].glob("*.npy")
    )
    assert error <= TOLERANCE, error
    return f"off by {error:.0e}"


def describe(pairs: list[list[float]]) -> str:
    ratios = [other / ours for other, ours in pairs]
    other, ours = map(statistics.median, zip(*pairs, strict=True))
    return f"{other:.2f} s, {ours:.2f} s, {other / ours:.1f}x ({min(ratios):.1f}-{max(ratios):.1f})"


def compare(options: argparse.Namespace, name: str, first: Path) -> None:
    kind, shape, steps = JOBS[name]
    size = {"nodes": 1, "threads": options.threads} if options.threads else {}
    builds, folder = [options.other.resolve(), options.build.resolve()], options.work / name
    if kind != "forward":
        by_command(builds[1], size, write_job(folder, "forward", shape, steps), folder / "truth")
    job = write_job(folder, kind, shape, steps)
    outs = [folder / "other", folder / "ours"]
    commands, calls = [], []
    for _ in range(options.runs):
        commands.append([by_command(b, size, job, o) for b, o in zip(builds, outs, strict=True)])
        calls.append([by_python(build, size, first, job) for build in builds])
    print(
        f"{name}: command {describe(commands)}; Python {describe(calls)}; {agreement(kind, outs)}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "work", "other", "build":
        parser.add_argument(name, type=Path)
    parser.add_argument("--jobs", nargs="+", choices=list(JOBS), default=list(JOBS))
    parser.add_argument("--threads", type=int, help="of one node; by default each build chooses")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    first = write_job(options.work / "first", "forward", *JOBS["tiny"][1:])
    for name in options.jobs:
        compare(options, name, first)


if __name__ == "__main__":
    main()
