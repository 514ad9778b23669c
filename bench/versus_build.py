"""Times cardiac jobs on several builds of adhex in turns, and checks that their results agree.

    python bench/versus_build.py WORK_FOLDER stand-in sheet --adhex OTHER_BUILD build/bin/adhex

It prints the result's `seconds`, and those from the command to the written folder.
Blocks, rounds and memory are each build's defaults.
"""

import argparse
import json
import shutil
import subprocess
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import planted_slab
import ventricles

Job = dict[str, Any]
NIEDERER = Path(__file__).resolve().parents[1] / "examples/niederer/job.toml"
TOLERANCE = 1e-12
# There the last bit of a conductivity moves a gradient nearly as far: see journal/equal-bits.md.
TOLERANCE_NEAR_A_FIT = 1e-11
WHOLE_HEART_MS = 320  # By then the front has reached every cell.


def written(options: argparse.Namespace, job: Job) -> list[str]:
    path = options.work / "job.json"
    path.write_text(json.dumps(job))
    return ["run", str(path)]


def larchmont(*shape: int, extra: str = "") -> list[str]:
    return ["bench", "larchmont", "--shape", *map(str, shape), *extra.split()]


def uneven(options: argparse.Namespace, shape: tuple[int, int, int], steps: int) -> Job:
    """Random conductivities, fibres in no plane, and a front from one corner."""
    random = np.random.default_rng(5)
    places = np.moveaxis(np.indices(shape), 0, -1) * 0.125
    arrays = {
        "sigma_l": random.uniform(0.2, 0.3, shape),
        "fibres": np.sin(places[..., ::-1] / 3 + [1, 2, 3]) + np.array([1.5, 0, 0]),
        "observed": np.linalg.norm(places, axis=-1) / 0.3,
    }
    for name, values in arrays.items():
        np.save(options.work / f"{name}.npy", values)
    site = {"center": [1, 1, 0], "radius": 1.5, "start": 0, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "gradient",
        "grid": {"shape": shape, "spacing": 0.125},
        "time": {"dt": 0.025, "steps": steps},
        "model": {"name": "mitchell-schaeffer"},
        "tissue": {"sigma_l": "sigma_l.npy", "sigma_t": 0.08, "fibres": "fibres.npy"},
        "beat": [{"observed": "observed.npy", "stimulus": [site]}],
    }


def sleepless(options: argparse.Namespace, *, dense: bool) -> list[str]:
    """A faint stimulus everywhere, at the start and at the end, keeps every tile awake."""
    job = uneven(options, (128, 128, 64), 1000)
    faint = {"lo": [0, 0, 0], "hi": [16, 16, 8], "start": 0, "duration": 0.025, "amplitude": 1e-3}
    job["beat"][0]["stimulus"] += [faint, faint | {"start": 24.9}]
    job["time"]["dense"] = dense
    return written(options, job | {"accept": ["no-capture", "clock"]})


def niederer(options: argparse.Namespace) -> list[str]:
    """The gradient of the far corner's time."""
    job: Job = tomllib.loads(NIEDERER.read_text()) | {"kind": "gradient"}
    del job["grid"]["quadrature"]  # Earlier builds have only the default.
    cotangent = np.zeros(job["grid"]["shape"])
    cotangent[-1, -1, -1] = 1
    np.save(options.work / "corner.npy", cotangent)
    job["beat"][0]["cotangent"] = "corner.npy"
    return written(options, job)


def heart(options: argparse.Namespace) -> list[str]:
    site = ventricles.write_scar(options.data, options.work)
    if not (options.work / "recording").exists():
        recording = ventricles.write_job(options, "recording", site, [])
        run(options, options.adhex[-1], ["run", str(recording)], options.work / "recording")
    return ["run", str(ventricles.write_job(options, "gradient", site, []))]


def heart_near_a_fit(options: argparse.Namespace) -> list[str]:
    """The ventricles against their own map, with 0.3 ms of noise."""
    site = ventricles.write_scar(options.data, options.work)
    job: Job = tomllib.loads(ventricles.write_job(options, "gradient", site, []).read_text())
    noisy = options.work / "own_noisy_map.npy"
    del job["beat"][0]["observed"]
    if not noisy.exists():
        own = options.work / "own_map"
        run(options, options.adhex[-1], written(options, job | {"kind": "forward"}), own)
        times = np.load(own / "activation_0.npy")
        np.save(noisy, times + np.random.default_rng(1).normal(0, 0.3, times.shape))
    job["beat"][0]["observed"] = noisy.name
    return written(options, job)


def heart_fit(options: argparse.Namespace, spacing: float) -> list[str]:
    """Three iterations towards the scarred ventricles' map, with 0.3 ms of noise.

    On a coarser grid the tissue conducts better, so that the front is still resolved.
    """
    site = ventricles.write_scar(options.data, options.work)
    job: Job = tomllib.loads(ventricles.write_job(options, "recording", site, []).read_text())
    coarser = spacing / ventricles.SPACING
    job["grid"]["spacing"] = spacing
    job["time"] = {"dt": 0.025 * coarser**2, "steps": round(options.steps / coarser**2)}
    job["tissue"]["chi"] = 140 / coarser
    noisy = options.work / f"scarred_map_{spacing}.npy"
    if not noisy.exists():
        run(options, options.adhex[-1], written(options, job), options.work / "scarred")
        times = np.load(options.work / "scarred/activation_0.npy")
        times[times > 85] = np.nan
        np.save(noisy, times + np.random.default_rng(1).normal(0, 0.3, times.shape))
    job["tissue"] |= {"sigma_l": 0.35, "sigma_t": 0.12}
    job["beat"][0]["observed"] = noisy.name
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.1, 1.25]}, "iterations": 3}
    return written(options, job | {"kind": "fit", "fit": fit})


def whole_heart_fit(options: argparse.Namespace) -> list[str]:
    """The same fit with the default step and iterations, and a time for every cell."""
    site = ventricles.write_scar(options.data, options.work)
    job: Job = tomllib.loads(ventricles.write_job(options, "recording", site, []).read_text())
    job["time"] = {"duration": WHOLE_HEART_MS}
    noisy = options.work / "whole_map.npy"
    if not noisy.exists():
        run(options, options.adhex[-1], written(options, job), options.work / "scarred")
        times = np.load(options.work / "scarred/activation_0.npy")
        np.save(noisy, times + np.random.default_rng(2).normal(0, 0.3, times.shape))
    job["tissue"] |= {"sigma_l": 0.35, "sigma_t": 0.12}
    job["beat"][0]["observed"] = noisy.name
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.1, 1.25]}}
    return written(options, job | {"kind": "fit", "fit": fit})


def planted_fit(options: argparse.Namespace) -> list[str]:
    """It has 11.8 million cells."""
    folder = options.work / "planted"
    if not (folder / "observed.npy").exists():
        planted_slab.make(folder, (320, 256, 144))
        run(options, options.adhex[-1], ["run", str(folder / "truth.json")], folder / "truth")
        planted_slab.record(folder)
    return ["run", str(folder / "fit.json")]


JOBS: dict[str, Callable[[argparse.Namespace], list[str]]] = {
    "stand-in": lambda _: larchmont(384, 384, 128),
    "one-block": lambda _: larchmont(128, 128, 64, extra="--steps 2000 --blocks 1 1 1"),
    "forward": lambda _: larchmont(256, 256, 64, extra="--kind forward"),
    "slab": lambda options: written(options, uneven(options, (251, 203, 77), 4000)),
    "sheet": lambda options: written(options, uneven(options, (601, 433, 1), 8000)),
    "small": lambda options: written(options, uneven(options, (61, 47, 23), 1200)),
    "sleepless": lambda options: sleepless(options, dense=False),
    "sleepless-dense": lambda options: sleepless(options, dense=True),
    "niederer": niederer,
    "ventricles": heart,
    "ventricles-near-a-fit": heart_near_a_fit,
    "slab-fit": lambda _: larchmont(256, 256, 128, extra="--kind fit --steps 2000 --iterations 6"),
    "ventricles-fit": lambda options: heart_fit(options, 0.25),
    "coarser-ventricles-fit": lambda options: heart_fit(options, 0.5),
    "whole-ventricles-fit": whole_heart_fit,
    "planted-fit": planted_fit,
}


def run(options: argparse.Namespace, program: str, command: list[str], out: Path) -> Job:
    shutil.rmtree(out, ignore_errors=True)
    cluster = ["--nodes", str(options.nodes), "--threads", str(options.threads)]
    ended = subprocess.run(
        [program, *command, *cluster, "--out", out], capture_output=True, text=True, check=False
    )
    assert ended.returncode == 0, ended.stderr
    return dict(json.loads((out / "result.json").read_text()))


def judged(options: argparse.Namespace, name: str, result: Job, out: Path) -> str:
    """Two builds may search differently, so a fit is not compared with the first build's."""
    if JOBS[name] is planted_fit:
        return planted_slab.score(options.work / "planted", out)
    if result["kind"] == "fit":
        return f"loss {result['loss']:.5g}"
    error = max(
        ventricles.relative_error(np.load(file), np.load(options.work / "result-0" / file.name))
        for file in out.glob("*.npy")
    )
    assert error <= (TOLERANCE_NEAR_A_FIT if JOBS[name] is heart_near_a_fit else TOLERANCE), error
    return f"off by {error:.0e}"


def compare(options: argparse.Namespace, name: str) -> None:
    command = JOBS[name](options)
    for _ in range(options.runs):
        for number, program in enumerate(options.adhex):
            out = options.work / f"result-{number}"
            start = time.monotonic()
            result = run(options, program, command, out)
            in_all = time.monotonic() - start
            thread_seconds = result["seconds"] * result["threads"]
            dense = result["job"]["simulated_cells"] * result["job"]["steps"]
            print(
                f"{name}, build {number}: {result['seconds']:.2f} s, {in_all:.1f} s in all, "
                f"share {result.get('computed_share', 1):.2f}, "
                f"{result['effort']['cell_steps'] / dense:.2f} dense passes, "
                f"waiting {result['effort']['waiting'] / thread_seconds:.0%}, "
                + judged(options, name, result, out),
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path)
    parser.add_argument("jobs", nargs="+", choices=list(JOBS))
    parser.add_argument("--adhex", nargs="+", default=["build/bin/adhex"], help="builds to compare")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4, help="for each node")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--data", type=Path, help="the ventricles' folder: see ventricles.py")
    parser.set_defaults(steps=4000, memory=None)
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    for name in options.jobs:
        compare(options, name)


if __name__ == "__main__":
    main()
