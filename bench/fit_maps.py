"""Scores a fit's predicted map at points that the fit never saw, beside SciPy's interpolators.

    fit_maps.py optical --file MAP.csv --tasks 16 40 100 patches wide --seeds 1000 1039
    fit_maps.py atrium --file POINTS.csv --tasks 60 patches --seeds 1000 1007
    fit_maps.py infarct --tasks 16 40 100 patches

A task is a number of random electrodes, or holds out a fifth of the patches; `wide` doubles those.
The best interpolator is picked afterwards, on the same draws, which favours it.
"""

import argparse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from fit_trial import Array, Job, Mask, Scores, as_fit, paced_job, rms, run
from scipy import interpolate, ndimage, spatial, stats

SMOOTHINGS = {
    "linear": (1e-4, 0.03, 0.2),
    "thin_plate_spline": (1e-5, 1e-3, 1e-2, 0.1),
    "cubic": (1e-5, 1e-3, 0.03),
}


@dataclass(frozen=True)
class Recording:
    rows: Array  # x, y, z and time
    job_for: Callable[[Array], Job]  # from the rows that the fit sees
    patch: float  # mm
    spoil: Callable[[Array], Array] = np.array  # what becomes of those rows


def rows_of(times: Array, spacing: float) -> Array:
    known = np.isfinite(times)
    return np.column_stack([np.argwhere(known) * spacing, times[known]])


def optical(file: Path, _: int) -> Recording:
    """As in fit_hearts.py."""
    pixel, times = 0.21875, np.genfromtxt(file, delimiter=",")[:, :, None]
    job = paced_job(np.ones(times.shape, bool), pixel, 30, (5.9, 0.22, 0), 0.8)
    guess, bounds = {"sigma_l": 0.5, "sigma_t": 0.5}, {"sigma_l": [0.02, 2], "sigma_t": [0.02, 2]}
    return Recording(
        rows_of(times, pixel), lambda seen: as_fit(job, guess, seen, bounds), 4 * pixel
    )


def atrium(file: Path, _: int) -> Recording:
    """At 2 mm, with a front twice as wide and 15 iterations, to be cheap."""
    rows = np.genfromtxt(file, delimiter=",", skip_header=1)
    rows[:, :3] -= np.floor(rows[:, :3].min(0)) - 4
    shape = np.ceil(rows[:, :3].max(0) / 2).astype(int) + 4
    cells = np.indices(shape).reshape(3, -1).T * 2
    distance = spatial.KDTree(rows[:, :3]).query(cells, distance_upper_bound=2.8)[0]
    parts = ndimage.label(np.isfinite(distance).reshape(shape))[0]
    wall = parts == np.bincount(parts[parts > 0]).argmax()

    def job_for(seen: Array) -> Job:
        job = paced_job(wall, 2.0, 216, seen[seen[:, 3].argmin(), :3], 5)
        job["beat"][0]["stimulus"][0] |= {"duration": 4, "amplitude": 0.25}
        job["time"]["dt"] = 0.3
        job["model"] = {"tau_in": 0.6, "tau_out": 12, "tau_close": 300, "tau_open": 240}
        job = as_fit(job, {"sigma_l": 1.6, "sigma_t": 1.6}, seen, {"scale": [0.125, 3.6]})
        job["fit"]["iterations"] = 15
        return job

    return Recording(rows[np.isfinite(rows[:, 3])], job_for, 10)


def planted(seed: int, depth: float, hidden_sites: int) -> Recording:
    """A sheet of 24 mm with a ragged scar that keeps `depth` of the conductivity in its core."""
    random, spacing, shape = np.random.default_rng(seed), 0.5, (48, 48, 1)
    places = np.moveaxis(np.indices(shape), 0, -1) * spacing
    texture = ndimage.gaussian_filter(random.normal(size=shape), 2.5)
    distance = np.linalg.norm(places - [*random.uniform(8, 16, 2), 0], axis=-1)
    inside = np.clip((random.uniform(6, 9) - distance + 1.5 * texture / texture.std()) / 2, 0, 1)
    site = (random.uniform(2, 22), 2, 0)
    job = paced_job(np.ones(shape, bool), spacing, 150, site, 1.5)
    paced = job["beat"][0]["stimulus"]
    hidden = [
        paced[0] | {"center": [*random.uniform(2, 22, 2), 0], "start": random.uniform(0, 15)}
        for _ in range(hidden_sites)
    ]
    sigma = 0.4 * depth**inside
    truth = job | {"tissue": {"sigma_l": sigma, "sigma_t": sigma}}
    times = run(truth | {"beat": [{"stimulus": paced + hidden}]}).arrays["activation_0"]
    rows = rows_of(times + random.normal(0, 0.5, shape), spacing)
    return Recording(rows, lambda seen: as_fit(job, {"sigma_l": 0.4, "sigma_t": 0.4}, seen), 3)


def misread(seed: int) -> Recording:
    """The fit is given a twentieth of the times wrong, by 10 to 30 ms."""
    sound, random = planted(seed, 0.3, 0), np.random.default_rng(seed + 1)

    def spoil(seen: Array) -> Array:
        wrong = random.random(len(seen)) < 0.05
        return seen + np.outer(wrong * random.uniform(10, 30, len(seen)), [0, 0, 0, 1])

    return replace(sound, spoil=spoil)


CASES: dict[str, Callable[[Path, int], Recording]] = {
    "optical": optical,
    "atrium": atrium,
    "scar": lambda _, seed: planted(seed, 0.3, 0),  # The fit's model is right.
    "misread": lambda _, seed: misread(seed),
    "infarct": lambda _, seed: planted(seed, 0.015, 0),  # far below the fit's bounds
    "breakthroughs": lambda _, seed: planted(seed, 0.015, 2),  # and with sites that the job lacks
}


def held_out(recording: Recording, task: str, seed: int) -> Mask:
    random, count = np.random.default_rng(seed), len(recording.rows)
    if task.isdigit():
        return ~np.isin(np.arange(count), random.choice(count, int(task), replace=False))
    width = recording.patch * {"patches": 1, "wide": 2}[task]
    corners = np.floor(recording.rows[:, :3] / width + 1e-9)
    patch = np.unique(corners, axis=0, return_inverse=True)[1]
    while not (out := random.random(patch.max() + 1) < 0.2).any():
        pass
    return np.asarray(out[patch])


def read(times: Array, cells: Array) -> Array:
    nearest = ndimage.distance_transform_edt(np.isnan(times), None, False, True)
    return np.asarray(ndimage.map_coordinates(times[tuple(nearest)], cells.T, None, 1, "nearest"))


def interpolators(seen: Array, wanted: Array) -> Scores:
    axes, radius = np.ptp(seen[:, :3], axis=0) > 0, np.sqrt(seen[:, :3].var(0).sum())
    known, places = (rows[:, :3][:, axes] / radius for rows in (seen, wanted))
    near, scores = 150 if len(seen) > 2000 else None, {}
    for kernel, smoothings in SMOOTHINGS.items():
        for smoothing in smoothings:
            rbf = interpolate.RBFInterpolator(known, seen[:, 3], near, smoothing, kernel)
            scores[f"RBF {kernel} {smoothing:g}"] = rms(rbf(places) - wanted[:, 3])
    return scores


def draw(case: str, file: Path, task: str, seed: int) -> Scores:
    recording = CASES[case](file, seed)
    out = held_out(recording, task, seed)
    seen, wanted = recording.spoil(recording.rows[~out]), recording.rows[out]
    job = recording.job_for(seen)
    fit, truth = run(job), wanted[:, 3]
    simulated, predicted, low, high = (
        read(fit.arrays[name], wanted[:, :3] / job["grid"]["spacing"])
        for name in ("activation_0", "predicted_0", "predicted_0_low", "predicted_0_high")
    )
    beat = fit.summary["beats"][0]
    return interpolators(seen, wanted) | {
        "fit": rms(simulated + beat["offset"] - truth),
        "map": rms(predicted - truth),
        "covered": float(np.mean((low <= truth) & (truth <= high))),
        "physics": beat["predicted"]["physics"],
    }


def summary(draws: list[Scores]) -> str:
    scores = {name: np.array([one[name] for one in draws]) for name in draws[0]}
    mean = {name: values.mean() for name, values in scores.items()}
    best = min((name for name in mean if name.startswith("RBF")), key=lambda name: mean[name])
    change = 100 * (scores["map"] - scores[best]) / mean[best]
    return (
        f"fit {mean['fit']:.3f}, {best} {mean[best]:.3f}, map {mean['map']:.3f} ms: "
        f"{change.mean():+.1f} +- {stats.sem(change):.1f}%; covers {mean['covered']:.2f}; "
        f"physics {mean['physics']:.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--file", type=Path, help="the recording, for a real map")
    parser.add_argument("--tasks", nargs="+", default=["patches"])
    parser.add_argument("--seeds", type=int, nargs=2, default=[1000, 1019], help="first and last")
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    if options.case in ("optical", "atrium") and not options.file:
        parser.error(f"{options.case} needs --file")
    seeds = range(options.seeds[0], options.seeds[1] + 1)
    with ProcessPoolExecutor(options.processes) as pool:
        for task in options.tasks:
            draws = [pool.submit(draw, options.case, options.file, task, seed) for seed in seeds]
            print(f"{task}: {summary([one.result() for one in draws])}", flush=True)


if __name__ == "__main__":
    main()
