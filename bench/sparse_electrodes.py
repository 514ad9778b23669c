"""Fits planted fields to fewer and fewer electrodes, with the default weight or with given ones.

Each figure is the 2-norm of the fitted field's error, as a share of the first guess's.
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

PROGRAM = os.environ.get("ADHEX_PROGRAM", str(Path(__file__).parent.parent / "build/bin/adhex"))
Array = NDArray[np.float64]
Job = dict[str, Any]


@dataclass(frozen=True)
class Case:
    """A tissue with a hole, and electrodes that crowd towards one end."""

    shape: tuple[int, int, int]
    spacing: float
    patch: float | None  # The factor in a round patch. Without one, the field is smooth and random.
    noise: tuple[float, ...]  # For each beat, in ms.


CASES = {
    "sheet": Case((56, 44, 1), 0.3, 0.35, (0.2, 0.2)),
    "slab": Case((36, 28, 5), 0.4, 0.5, (0.15, 0.15, 0.15)),
    "smooth": Case((60, 40, 1), 0.4, None, (0.3,)),
    "quiet": Case((50, 50, 1), 0.25, 0.3, (0.05, 0.1)),
    "wall": Case((40, 32, 3), 0.5, None, (0.5, 0.2)),
}


def run(job: Job, folder: Path, name: str) -> Path:
    file = folder / f"{name}.json"
    file.write_text(json.dumps(job))
    command = [PROGRAM, "run", str(file), "--threads", "1", "--out", str(folder / name)]
    subprocess.run(command, check=True, capture_output=True)
    return folder / name


def plant(case: Case, random: np.random.Generator) -> tuple[Array, NDArray[np.bool_]]:
    """The true factor, and the mask."""
    x, y, _ = np.indices(case.shape) / case.shape[1]
    mask = np.hypot(x - 0.3, y - 0.75) > 0.08
    if case.patch is not None:
        return np.where(np.hypot(x - 0.65, y - 0.45) < 0.2, case.patch, 1), mask
    level: Array = ndimage.gaussian_filter(random.normal(size=case.shape), 2 / case.spacing)
    return np.exp(np.clip(0.35 * (level - level.mean()) / level.std(), -0.8, 0.6)), mask


def true_job(case: Case, factor: Array, mask: NDArray[np.bool_], folder: Path) -> Job:
    for name, array in (("mask", mask), ("l", 0.3 * factor), ("t", 0.15 * factor)):
        np.save(folder / f"{name}.npy", array)
    length, width, _ = np.multiply(case.shape, case.spacing)
    sites = [[1, 1, 0], [length - 1, 1, 0], [length / 2, width - 1, 0]][: len(case.noise)]
    pulse = {"radius": 2, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "forward",
        "grid": {"shape": case.shape, "spacing": case.spacing, "mask": "mask.npy"},
        "time": {"duration": 4.5 * length},
        "tissue": {"sigma_l": "l.npy", "sigma_t": "t.npy"},
        "beat": [{"stimulus": [pulse | {"center": site}]} for site in sites],
    }


def field_error(case: Case, sparsity: int, settings: Job, seed: int) -> float:
    """`sparsity` is the cells for each electrode of a mean beat. Later beats have fewer."""
    random = np.random.default_rng(seed)
    factor, mask = plant(case, random)
    cells = np.argwhere(mask)
    crowding = np.exp(-1.5 * cells[:, 0] / case.shape[0])
    shares = 0.6 ** np.arange(len(case.noise))
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        job = true_job(case, factor, mask, folder)
        truth = run(job, folder, "truth")
        for number, beat in enumerate(job["beat"]):
            count = round(len(cells) / sparsity * shares[number] / shares.mean())
            at = random.choice(cells, count, p=crowding / crowding.sum())
            times = np.load(truth / f"activation_{number}.npy")[tuple(at.T)]
            times += random.normal(0, case.noise[number], count)
            beat["electrodes"] = f"electrodes_{number}.npy"
            np.save(folder / beat["electrodes"], np.column_stack([at * case.spacing, times]))
        fit = {"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}, "iterations": 40}
        job |= {"kind": "fit", "tissue": {"sigma_l": 0.3, "sigma_t": 0.15}, "fit": fit | settings}
        fitted = np.load(run(job, folder, "fit") / "sigma_l.npy") / 0.3
    return float(np.linalg.norm((fitted - factor)[mask]) / np.linalg.norm((1 - factor)[mask]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--sparsity", nargs="+", type=int, default=[1, 3, 10, 30, 100])
    parser.add_argument("--weight", nargs="+", default=["default"])
    parser.add_argument("--regulariser", default="total_variation")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=2, help="fits at a time")
    options = parser.parse_args()

    def entry(name: str, sparsity: int, weight: str) -> str:
        settings = {"regulariser": options.regulariser}
        if weight != "default":
            settings["smoothness"] = float(weight)
        return f"{field_error(CASES[name], sparsity, settings, options.seed):.2f}"

    print(f"| case | cells for each electrode | {' | '.join(options.weight)} |")
    print("|---" * (2 + len(options.weight)) + "|")
    with ThreadPoolExecutor(options.jobs) as pool:
        rows = {
            row: [pool.submit(entry, *row, weight) for weight in options.weight]
            for row in product(options.case, options.sparsity)
        }
        for (name, sparsity), entries in rows.items():
            errors = " | ".join(future.result() for future in entries)
            print(f"| {name} | {sparsity} | {errors} |", flush=True)


if __name__ == "__main__":
    main()
