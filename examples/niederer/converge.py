"""The Niederer benchmark's nine times at several spacings, and the gradient of P8."""

import argparse
import copy
import json
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, optimize

Array = NDArray[np.float64]
HERE = Path(__file__).resolve().parent
SIZE_MM = np.array([20.0, 7.0, 3.0])
CORNERS = [(x, y, z) for z in (0, 1) for x in (0, 1) for y in (0, 1)]
POINTS_MM = np.array([*CORNERS, (0.5, 0.5, 0.5)]) * SIZE_MM
P8 = 7
# A coarse grid slows the front.
DURATIONS_MS = {0.5: 150.0, 0.2: 65.0, 0.1: 50.0, 0.05: 46.0}
JOB = tomllib.loads((HERE / "job.toml").read_text())


def job_at(spacing: float) -> dict[str, Any]:
    job = copy.deepcopy(JOB)
    job["grid"] |= {"shape": [round(size / spacing) + 1 for size in SIZE_MM], "spacing": spacing}
    job["time"]["duration"] = DURATIONS_MS[spacing]
    job["accept"] = ["coarse-grid"]
    return job


class Runner:
    def __init__(self, program: str, threads: int, folder: Path) -> None:
        self.command = [program, "run", "--nodes", "1", "--threads", str(threads), "--json"]
        self.folder = folder

    def run(self, name: str, job: dict[str, Any]) -> float:
        """Runs a job into the folder `name`, and returns its seconds."""
        file = self.folder / f"{name}.json"
        file.write_text(json.dumps(job))
        output = subprocess.check_output([*self.command, file, "--out", self.folder / name])
        return float(json.loads(output)["seconds"])

    def load(self, name: str, array: str) -> Array:
        return np.asarray(np.load(self.folder / name / f"{array}.npy"))


def nine_times(runner: Runner, spacing: float) -> Array:
    name = f"forward-{spacing}"
    seconds = runner.run(name, job_at(spacing))
    places = (POINTS_MM / spacing).T
    times = ndimage.map_coordinates(
        runner.load(name, "activation_0"), places, order=1, mode="nearest"
    )
    row = " | ".join(f"{time:.2f}" for time in times)
    print(f"| {spacing} | {row} | {seconds:.1f} s |", flush=True)
    return np.asarray(times)


def extrapolate(spacings: list[float], times: list[float]) -> tuple[float, float]:
    """The limit and the order of the curve limit + c h^order through three points."""

    def mismatch(order: float) -> float:
        h = np.array(spacings) ** order
        return float((h[0] - h[1]) / (h[1] - h[2]) - (times[0] - times[1]) / (times[1] - times[2]))

    order = float(optimize.brentq(mismatch, 0.1, 8))
    ratio = (spacings[1] / spacings[2]) ** order
    return times[2] - (times[1] - times[2]) / (ratio - 1), order


def p8_with(runner: Runner, job: dict[str, Any], name: str, factor: float) -> float:
    tissue = job["tissue"] | {name: job["tissue"][name] * factor}
    runner.run(f"{name}-{factor}", job | {"tissue": tissue})
    return float(runner.load(f"{name}-{factor}", "activation_0")[-1, -1, -1])


def show_gradient(runner: Runner, spacing: float, steps: list[float]) -> None:
    """How P8 answers to each conductivity, by the adjoint and by central differences."""
    job = job_at(spacing)
    cotangent = np.zeros(job["grid"]["shape"])
    cotangent[-1, -1, -1] = 1
    np.save(runner.folder / "p8.npy", cotangent)
    beat = {**job["beat"][0], "cotangent": "p8.npy"}
    seconds = runner.run("gradient", {**job, "kind": "gradient", "beat": [beat]})
    print(f"The gradient of P8 at {spacing} mm took {seconds:.1f} s.", flush=True)
    for name in ("sigma_l", "sigma_t"):
        adjoint = job["tissue"][name] * runner.load("gradient", f"grad_{name}").sum()
        print(f"d P8 / d log {name} = {adjoint:.4f} ms", flush=True)
        for step in steps:
            rise = p8_with(runner, job, name, 1 + step) - p8_with(runner, job, name, 1 - step)
            print(f"  by differences of {step:g}: {rise / (2 * step):.4f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    known = list(DURATIONS_MS)
    parser.add_argument("--spacings", type=float, nargs="*", choices=known, default=known)
    parser.add_argument("--gradient-at", type=float, choices=known, help="a spacing, in mm")
    parser.add_argument("--differences", type=float, nargs="*", default=[], help="relative steps")
    parser.add_argument("--quadrature", choices=["nodal", "gauss"], default="nodal")
    parser.add_argument("--threads", type=int, default=10)
    parser.add_argument("--program", default=str(HERE.parents[1] / "build/bin/adhex"))
    options = parser.parse_args()
    JOB["grid"]["quadrature"] = options.quadrature
    with tempfile.TemporaryDirectory() as folder:
        runner = Runner(options.program, options.threads, Path(folder))
        last = [float(nine_times(runner, spacing)[P8]) for spacing in options.spacings]
        if len(last) >= 3:
            limit, order = extrapolate(options.spacings[-3:], last[-3:])
            print(f"P8 tends to {limit:.2f} ms, at order {order:.2f}.", flush=True)
        if options.gradient_at:
            show_gradient(runner, options.gradient_at, options.differences)


if __name__ == "__main__":
    main()
