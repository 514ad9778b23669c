"""Fits fields to noisy traces, and gives each one's error as a share of the first guess's."""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
from fit_trial import Array, Job, Scores, paced_job, rms, run
from scipy import ndimage

CELLS, SPACING = 48, 0.5
# Each case's field, its first guess, and the contrast of the patch that is planted in it.
CASES = {
    "disc": ("speed", 1500.0, 0.04),
    "bump": ("speed", 1500.0, -0.04),
    "damping": ("damping", 60.0, 2.0),
    "heart": ("sigma_l", 0.4, -0.5),
}


def sound_job() -> Job:
    """Three sources and 24 receivers on a ring, in a sheet whose edges reflect."""
    angles = 2 * np.pi * np.arange(24) / 24
    ring = np.column_stack([11.75 + 9 * np.cos(angles), 11.75 + 9 * np.sin(angles), 0 * angles])
    pulse = {"radius": 0.6, "frequency": 250.0, "amplitude": 1.0}
    return {
        "kind": "forward",
        "grid": {"shape": [CELLS, CELLS, 1], "spacing": SPACING},
        "time": {"dt": 1e-4, "steps": 220},
        "model": {"name": "acoustic"},
        "beat": [
            {
                "receivers": ring,
                "stimulus": [pulse | {"center": np.add(at, [0.5, 0.5, 0]).tolist()}],
            }
            for at in ring[::8]
        ],
    }


def heart_job() -> Job:
    job = paced_job(np.ones((CELLS, CELLS, 1), bool), SPACING, 70, (2, 2, 0), 1.5)
    job["time"]["dt"] = 0.07
    job["beat"][0]["receivers"] = np.mgrid[4:23:2.5, 4:23:2.5, :1].reshape(3, -1).T
    return job


def tissue(case: str, values: Array | float) -> Job:
    if case == "heart":
        return {"sigma_l": values, "sigma_t": values}
    return {"speed": 1500.0} | {CASES[case][0]: values}


def score(options: argparse.Namespace, case: str, noise: float, seed: int) -> Scores:
    name, guess, contrast = CASES[case]
    random = np.random.default_rng(seed)
    x, y, _ = np.indices((CELLS, CELLS, 1)) * SPACING
    distance = np.hypot(x - random.uniform(9, 15), y - random.uniform(9, 15))
    shape = np.exp(-(distance**2) / 10) if case == "bump" else distance < random.uniform(2.5, 4)
    truth = guess * (1 + contrast * shape)
    job = heart_job() if case == "heart" else sound_job()
    traces = run(job | {"tissue": tissue(case, truth)}).arrays
    for number, beat in enumerate(job["beat"]):
        clean = traces[f"traces_{number}"]
        errors = ndimage.gaussian_filter(random.normal(size=clean.shape), (0, options.smooth))
        beat["observed_traces" if case == "heart" else "observed"] = clean + errors * noise * rms(
            clean
        ) / rms(errors)
    bounds = {"speed": [1300, 1800], "damping": [0, 400], "scale": [0.2, 2]}
    unknown = "scale" if case == "heart" else name
    table = {"parameters": [unknown], "bounds": {unknown: bounds[unknown]}} | options.fit
    fit = run(job | {"kind": "fit", "tissue": tissue(case, guess), "fit": table})
    last = fit.summary["history"][-1]
    error = rms(fit.arrays[name] - truth) / rms(guess - truth)
    return {"error": error} | {key: last[key] for key in ("weight", "evaluations")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=list(CASES))
    parser.add_argument(
        "--noise", type=float, nargs="+", default=[0, 0.05, 0.3], help="as shares of the traces"
    )
    parser.add_argument("--smooth", type=float, default=0, help="steps that share their noise")
    parser.add_argument("--fit", type=json.loads, default={}, help="keys of [fit], as JSON")
    parser.add_argument("--seed", type=int, default=0, help="the first")
    parser.add_argument("--count", type=int, default=4, help="seeds")
    parser.add_argument("--jobs", type=int, default=2, help="fits at a time")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.count)
    with ThreadPoolExecutor(options.jobs) as pool:
        for case in options.cases:
            for noise in options.noise:
                rows = list(pool.map(partial(score, options, case, noise), seeds))
                means = (f"{key}={np.mean([row[key] for row in rows]):.3g}" for key in rows[0])
                print(case, f"noise={noise}", *means, flush=True)


if __name__ == "__main__":
    main()
