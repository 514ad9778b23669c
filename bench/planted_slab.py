"""The main job from files: a slab with turning fibres and a planted wave of conductivity.

    python bench/planted_slab.py make DIR --shape 1024 1024 512
    adhex run DIR/truth.json --out DIR/truth
    python bench/planted_slab.py record DIR      # that map with 0.2 ms of noise
    adhex run DIR/fit.json --out DIR/fit         # exact.json is the same with `coarse = false`
    python bench/planted_slab.py score DIR

At that size the inputs take 6 GB, the map 4 GB, and the fit's folder 39 GB.
"""

import argparse
import json
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Shape = tuple[int, ...]
Plane = NDArray[np.float64]
SPACING, SIGMA_L, SIGMA_T = 0.125, 0.28, 0.07
SITES_PER_CELL = 24 / 2**29


def true_scale(shape: Shape, plane: int) -> Plane:
    x, y, z = plane, np.arange(shape[1])[:, None], np.arange(shape[2])
    waves = [
        np.sin(2 * np.pi * (cells * SPACING / length + phase))
        for cells, length, phase in ((x, 17, 0.1), (y, 15, 0.3), (z, 18, 0.6))
    ]
    return np.asarray(1 + 0.25 * waves[0] * waves[1] * waves[2])


def fibres(shape: Shape, plane: int) -> Plane:
    x, y = plane * SPACING, np.arange(shape[1])[:, None] * SPACING
    helix = np.radians(np.linspace(-60, 60, shape[2]))
    angle = helix + 0.2 * np.sin(x / 11 + 1) * np.cos(y / 13)
    tilt = 0.1 * np.cos(x / 7) * np.sin(y / 9 + helix)
    return np.asarray(np.round(127 * np.stack([np.cos(angle), np.sin(angle), tilt], -1)))


def sites(shape: Shape) -> list[dict[str, Any]]:
    """They are spread evenly, by a sequence of low discrepancy."""
    stride = np.array([0.8191725133961645, 0.6710436067037893, 0.5497004779019703])
    count = max(1, round(SITES_PER_CELL * math.prod(shape)))
    shares = (np.array([0.3, 0.4, 0.45]) + np.arange(count)[:, None] * stride) % 1
    centres = (shares * (np.array(shape) - 1) * SPACING).round(2).tolist()
    return [{"center": at, "radius": 1.5, "duration": 2, "amplitude": 0.5} for at in centres]


def write(path: Path, shape: Shape, dtype: str, plane: Callable[[int], Plane]) -> None:
    """A few planes at a time, since the whole array may not fit in memory."""
    header = {"descr": np.dtype(dtype).str, "fortran_order": False, "shape": shape}
    with path.open("wb") as file, ThreadPoolExecutor(8) as pool:
        np.lib.format.write_array_header_1_0(file, header)
        for first in range(0, shape[0], 32):
            planes = range(first, min(first + 32, shape[0]))
            file.writelines(pool.map(lambda i: plane(i).astype(dtype).tobytes(), planes))


def make(folder: Path, shape: Shape) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    write(folder / "fibres.npy", (*shape, 3), "i1", lambda i: fibres(shape, i))
    write(folder / "true_l.npy", shape, "<f4", lambda i: SIGMA_L * true_scale(shape, i))
    write(folder / "true_t.npy", shape, "<f4", lambda i: SIGMA_T * true_scale(shape, i))
    grid = {"shape": shape, "spacing": SPACING}
    if min(shape) >= 256:
        grid["blocks"] = (shape[0] // 128, shape[1] // 128, shape[2] // 64)
    base = {"grid": grid, "time": {"dt": 0.025, "steps": 4000}}
    truth = base | {
        "kind": "forward",
        "tissue": {"sigma_l": "true_l.npy", "sigma_t": "true_t.npy", "fibres": "fibres.npy"},
        "beat": [{"stimulus": sites(shape)}],
    }
    search = {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.25]}}
    fit = base | {
        "kind": "fit",
        "tissue": {"sigma_l": SIGMA_L, "sigma_t": SIGMA_T, "fibres": "fibres.npy"},
        "beat": [{"stimulus": sites(shape), "observed": "observed.npy"}],
        "fit": search,
    }
    exact = fit | {"fit": search | {"coarse": False}}
    for name, job in ("truth", truth), ("fit", fit), ("exact", exact):
        (folder / f"{name}.json").write_text(json.dumps(job))


def record(folder: Path) -> None:
    times = np.load(folder / "truth/activation_0.npy", mmap_mode="r")

    def noisy(plane: int) -> Plane:
        noise = np.random.default_rng(plane).normal(0, 0.2, times.shape[1:])
        return np.asarray(times[plane] + noise)

    write(folder / "observed.npy", times.shape, "<f4", noisy)


def score(folder: Path, fit: Path) -> str:
    """Over every plane of a small grid, and about 128 of a large one."""
    field, trust, times = (
        np.load(path, mmap_mode="r")
        for path in (fit / "sigma_l.npy", fit / "trust.npy", folder / "observed.npy")
    )
    squares = recorded = trusted = false = 0
    for i in range(0, field.shape[0], max(1, field.shape[0] // 128)):
        error = np.log(field[i] / SIGMA_L / true_scale(field.shape, i))
        has_time, is_trusted = np.isfinite(times[i]), trust[i] > 0.5
        squares += (error[has_time] ** 2).sum()
        recorded += has_time.sum()
        trusted += (is_trusted & has_time).sum()
        false += (is_trusted & (abs(error) > np.log(1.5))).sum()
    return (
        f"where the map has times, the field is {(squares / recorded) ** 0.5:.2%} off, "
        f"and {trusted / recorded:.0%} is trusted; {false} trusted cells are false"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("verb", choices=["make", "record", "score"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--shape", type=int, nargs=3, default=[320, 256, 144])
    options = parser.parse_args()
    if options.verb == "make":
        make(options.folder, tuple(options.shape))
    elif options.verb == "record":
        record(options.folder)
    else:
        print(score(options.folder, options.folder / "fit"))


if __name__ == "__main__":
    main()
