"""Times reading, uploading, downloading and writing arrays, at a usual size and at ten times that.

    python3 bench/arrays.py [--cluster FILE] [--runs 3] [--formats npy nifti]

Each job is one step of a gradient, with three input fields and three outputs. Without a cluster it
starts three nodes here. It needs NumPy and GNU time; set ADHEX if the program is not on PATH.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

ADHEX = os.environ.get("ADHEX", "adhex")
Shape = tuple[int, int, int]
SHAPES: list[Shape] = [(256, 256, 128), (512, 512, 320)]
FIELDS = {"sigma_l": (0.2, 0.3), "sigma_t": (0.05, 0.1), "observed": (1.0, 2.0)}


def adhex(*arguments: object) -> tuple[str, list[float]]:
    """What it prints; and its seconds, its processor's seconds and its peak resident MiB."""
    command = ["time", "--format", "%e %U %S %M", ADHEX, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(done.stderr)
    wall, user, system, peak = map(float, done.stderr.splitlines()[-1].split())
    return done.stdout.strip(), [wall, user + system, peak / 1024]


def write_job(folder: Path, shape: Shape) -> Path:
    """Its values are new each time, so that the cluster has none of them."""
    for name, (low, high) in FIELDS.items():
        np.save(folder / f"{name}.npy", np.random.default_rng().uniform(low, high, shape))
    stimulus = {"center": [0, 0, 0], "radius": 1e4, "duration": 1, "amplitude": 100}
    job = {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"spacing": 0.25},
        "time": {"dt": 0.02, "steps": 1},
        "tissue": {"sigma_l": "sigma_l.npy", "sigma_t": "sigma_t.npy", "fibres": [1, 0, 0]},
        "beat": [{"observed": "observed.npy", "stimulus": [stimulus]}],
    }
    (folder / "job.json").write_text(json.dumps(job))
    return folder / "job.json"


def one_run(folder: Path, shape: Shape, formats: list[str]) -> Iterator[tuple[str, list[float]]]:
    job = write_job(folder, shape)
    yield "check", adhex("check", job)[1]
    job_id, cost = adhex("submit", job)
    yield "submit", cost
    for count, name in enumerate([formats[0], *formats]):
        cost = adhex("result", job_id, "--out", folder / "out", "--format", name)[1]
        shutil.rmtree(folder / "out")
        if count > 0:  # The first has waited for the job.
            yield f"result, {name}", cost
    adhex("remove", job_id)


@contextmanager
def cluster_in(folder: Path, given: str | None) -> Iterator[None]:
    os.environ["ADHEX_CLUSTER"] = given or str(folder / "cluster.toml")
    try:
        if not given:
            adhex("cluster", "up", "--dir", folder)
        yield
    finally:
        if not given:
            adhex("cluster", "down", "--dir", folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--formats", nargs="+", default=["npy", "nifti", "hdf5", "vti"])
    options = parser.parse_args()
    print("shape, command: the least and most seconds, processor seconds and peak MiB")
    with tempfile.TemporaryDirectory() as folder, cluster_in(Path(folder, "c"), options.cluster):
        for shape in SHAPES:
            costs = defaultdict(list)
            for _ in range(options.runs):
                for name, cost in one_run(Path(folder), shape, options.formats):
                    costs[name].append(cost)
            for name, runs in costs.items():
                spans = [f"{min(runs):.2f} to {max(runs):.2f}" for runs in zip(*runs, strict=True)]
                print(f"{shape}, {name}:", *spans, sep="   ", flush=True)


if __name__ == "__main__":
    main()
