"""Times variants of an awkward job: a slab's thin axis, receivers' places, or a heart's rounds.

    python bench/awkward_jobs.py WORK_FOLDER slab --shape 12 300 260 --adhex OTHER build/bin/adhex

A figure is the result's `seconds`, with the default blocks. Builds and variants take turns.
"""

import argparse
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import numpy as np

Job = dict[str, Any]


def slab(options: argparse.Namespace, turn: int) -> Job:
    """Curved fibres and a front from one corner, with the axes rotated `turn` times."""
    order = np.roll(range(3), turn)
    places = np.moveaxis(np.indices(options.shape), 0, -1) * 0.2
    fibres = np.sin(places[..., [1, 2, 0]] / 5 + [1, 2, 3]) * [0.2, 1, 1] + [0, 1.5, 0]
    tissue = {
        "sigma_l": np.random.default_rng(options.seed).uniform(0.2, 0.3, options.shape),
        "fibres": fibres[..., order],
    }
    site = {"center": [0.4] * 3, "radius": 1.5, "start": 0, "duration": 2, "amplitude": 0.5}
    observed = np.linalg.norm(places, axis=-1) / 0.4
    return {
        "grid": {"spacing": 0.2},
        "time": {"dt": 0.04, "steps": options.steps, "dense": options.dense},
        "model": {"name": "mitchell-schaeffer"},
        "tissue": {"sigma_t": 0.1} | {k: turned(v, order) for k, v in tissue.items()},
        "beat": [{"observed": turned(observed, order), "stimulus": [site]}],
    }


def waves(options: argparse.Namespace, turn: int, *, between: bool = False) -> Job:
    """A point source in the middle, and receivers all over the grid."""
    order, random = np.roll(range(3), turn), np.random.default_rng(options.seed)
    last = np.array(options.shape) - 1
    cells = random.uniform(0, last, (options.receivers, 3))
    source = {"center": (last[order] // 4).tolist(), "radius": 0.1, "frequency": 300}
    beat = {
        "stimulus": [source | {"amplitude": 1}],
        "receivers": 0.5 * (cells if between else np.round(cells))[:, order],
        "observed": 1e-3 * random.standard_normal((options.receivers, options.steps)),
    }
    speed = turned(random.uniform(1450, 1550, options.shape), order)
    return {
        "grid": {"spacing": 0.5},
        "time": {"dt": 1.2e-4, "steps": options.steps, "dense": options.dense},
        "model": {"name": "acoustic", "speed": speed},
        "beat": [beat],
    }


def shell(options: argparse.Namespace, round_steps: int) -> Job:
    """Ten Tusscher's cells in the wall of an ellipsoid that fills the grid."""
    half = (np.array(options.shape) - 1) / 2
    places = np.moveaxis(np.indices(options.shape), 0, -1)
    depth = np.linalg.norm((places - half) / half, axis=-1)
    center = 0.2 * half * [0.1, 1, 1]
    site = {"center": center.tolist(), "radius": 1.5, "duration": 2, "amplitude": 50}
    observed = np.linalg.norm(0.2 * places - center, axis=-1) / 0.4
    return {
        "grid": {"spacing": 0.2, "mask": (depth > 0.75) & (depth < 1)},
        "time": {"dt": 0.02, "steps": options.steps, "round_steps": round_steps},
        "model": {"name": "ten-tusscher"},
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.1, "fibres": [0.3, 1, 0.5]},
        "beat": [{"observed": observed, "stimulus": [site]}],
    }


def turned(array: Any, order: Any) -> Any:
    return np.ascontiguousarray(array.transpose(*order, *range(3, array.ndim)))


def variants(options: argparse.Namespace) -> dict[str, Job]:
    if options.case == "receivers":
        return {"on": waves(options, 0), "between": waves(options, 0, between=True)}
    if options.case == "shell":
        return {f"rounds of {steps}": shell(options, steps) for steps in (1, 2, 4)}
    make = slab if options.case == "slab" else waves
    return {f"thin in {axis}": make(options, turn) for turn, axis in enumerate("xyz")}


def write(job: Job, folder: Path) -> Path:
    folder.mkdir(parents=True, exist_ok=True)
    names: list[str] = []

    def saved(array: Any) -> str:
        names.append(f"{len(names)}.npy")
        np.save(folder / names[-1], array)
        return names[-1]

    path = folder / "job.json"
    path.write_text(json.dumps(job, default=saved))
    return path


def seconds(adhex: str, job: Path, threads: int) -> float:
    out = job.with_name("result")
    shutil.rmtree(out, ignore_errors=True)
    command = [adhex, "run", str(job), "--out", str(out), "--nodes=1", f"--threads={threads}"]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ended.returncode == 0, ended.stderr
    return float(json.loads((out / "result.json").read_text())["seconds"])


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path)
    parser.add_argument("case", choices=["slab", "wave-slab", "receivers", "shell"])
    parser.add_argument("--shape", type=int, nargs=3, default=[12, 300, 260], help="thin in x")
    parser.add_argument("--kind", choices=["gradient", "forward"], default="gradient")
    parser.add_argument("--only", default="", help="the end of the variants' names, such as z")
    parser.add_argument("--dense", action="store_true")
    parser.add_argument("--adhex", nargs="+", default=["build/bin/adhex"])
    for name, default in ("steps", 1000), ("receivers", 64), ("threads", 4), ("runs", 3):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def main() -> None:
    options = parse()
    common = {"kind": options.kind, "accept": ["all"]}
    jobs = {
        name: write(common | job, options.work / name.replace(" ", "-"))
        for name, job in variants(options).items()
        if name.endswith(options.only)
    }
    times: dict[tuple[str, str], list[float]] = {(a, n): [] for a in options.adhex for n in jobs}
    for _ in range(options.runs):
        for (adhex, name), runs in times.items():
            runs.append(seconds(adhex, jobs[name], options.threads))
    for (adhex, name), runs in times.items():
        print(f"{adhex}, {name}:", ", ".join(f"{run:.2f}" for run in runs))


if __name__ == "__main__":
    main()
