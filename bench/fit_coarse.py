"""Fits seeded cases with a coarse grid and with exact gradients alone, and compares the fields.

Work is in cell-steps, the coarse grid's included, and in the threads' busy seconds. Both are given
as multiples of one gradient's.
"""

import argparse
import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np
from fit_sheets import Sheet, isotropic, recording, sheet_trial
from fit_trial import SCAR, Array, Job, Run, Scores, Trial, as_fit, paced_job, rms, run, score_field


def slab(seed: int, fields: int) -> Trial:
    """16 x 16 x 6 mm of turning fibres, paced at three sites. The fields vary smoothly by 35%."""
    random = np.random.default_rng(seed)
    shape, angle = (128, 128, 48), np.linspace(-np.pi / 3, np.pi / 3, 48)
    fibres = np.zeros((*shape, 3)) + np.column_stack([np.cos(angle), np.sin(angle), 0 * angle])
    place = np.moveaxis(np.indices(shape), 0, -1) * 0.125

    def pattern() -> Array:
        phase = place / random.uniform(10, 14, 3) + random.random(3)
        return np.asarray(1 + 0.35 * np.cos(2 * np.pi * phase).prod(-1))

    guess, first = {"sigma_l": 0.25, "sigma_t": 0.0625}, pattern()
    truth = {"sigma_l": first, "sigma_t": first if fields == 1 else pattern()}
    job = paced_job(first > 0, 0.125, 27, (0, 0, 0), 1.5)
    sites = np.array([(2, 3, 1), (13, 5, 5), (7, 14, 2)]) + random.uniform(-1, 1, (3, 3))
    pulse = job["beat"][0]["stimulus"][0]
    job["beat"][0]["stimulus"] = [pulse | {"center": site} for site in sites.tolist()]
    tissue = {name: guess[name] * truth[name] for name in guess} | {"fibres": fibres}
    times = run(job | {"tissue": tissue}).arrays["activation_0"] + random.normal(0, 0.2, shape)
    bounds = {name: [0.3 * value, 1.4 * value] for name, value in guess.items()}

    def judge(fit: Run) -> Scores:
        errors = np.array([fit.arrays[name] / guess[name] - truth[name] for name in guess])
        return {"error": rms(errors) / rms(1 - np.array(list(truth.values())))}

    bounds = bounds if fields == 2 else {"scale": [0.3, 1.4]}
    return Trial(as_fit(job, guess | {"fibres": fibres}, times, bounds), judge)


def thin(seed: int, channel: bool) -> Trial:
    """A sheet of 36 mm, whose coarse cells are 0.4 mm. A scar of one or two of them lies across the
    front, or a channel as wide leads through a broad scar."""
    random = np.random.default_rng(seed)
    sheet = Sheet(seed, (360, 360, 1), 0.1, 0.06, (6, 6, 0), noise=0.2)
    x, y, _ = np.indices(sheet.shape) * sheet.spacing - random.uniform(16, 20, (3, 1, 1, 1))
    angle, half = random.uniform(0.3, 1.2), 0.2 * (1 + seed % 2)
    along, across = x * np.cos(angle) + y * np.sin(angle), y * np.cos(angle) - x * np.sin(angle)
    scar = (abs(along) < half) & (abs(across) < 7)
    if channel:
        scar = (abs(along) < 3) & (abs(across) < 4) & (abs(across) > half)
    truth = np.where(scar, SCAR, 1)
    job = paced_job(truth > 0, sheet.spacing, 260, sheet.site, 1.5)
    times = run(job | {"tissue": isotropic(sheet.sigma * truth)}).arrays["activation_0"]

    def judge(fit: Run) -> Scores:
        fitted = fit.arrays["sigma_l"] / sheet.sigma
        inside = (abs(along) < 3) & (abs(across) < half) if channel else scar
        return score_field(fitted, truth) | {"inside": fitted[inside].mean()}

    observed = recording(sheet, times)
    return Trial(as_fit(job, isotropic(0.9 * sheet.sigma), observed, {"scale": [0.1, 1.5]}), judge)


def fine_sheet(seed: int, **changes: object) -> Trial:
    """40 mm at 0.2 mm, with a round scar for odd seeds."""
    random = np.random.default_rng(seed)
    scar = (*random.uniform(22, 28, 2), random.uniform(3.5, 6)) if seed % 2 else ()
    sheet = Sheet(seed, (200, 200, 1), 0.2, 0.15, (*random.uniform(2, 12, 2), 0), scar)
    sheet = replace(sheet, guess=random.uniform(0.7, 1.4), clock=random.uniform(-30, 30))
    return sheet_trial(replace(sheet, **changes))  # type: ignore[arg-type]


CASES: dict[str, Callable[[int], Trial]] = {
    "slab": partial(slab, fields=1),
    "slab-two-fields": partial(slab, fields=2),
    "thin-scar": partial(thin, channel=False),
    "channel": partial(thin, channel=True),
    "map": fine_sheet,
    "electrodes": partial(fine_sheet, every=10, noise=0.5, late=0.02),
    "wrong-site": partial(fine_sheet, site_error=3),
}


def work_of(done: Run) -> Array:
    effort = done.summary["effort"]
    busy = sum(effort[part] for part in ("computing", "recomputing", "packing", "saving", "other"))
    return np.array([effort["cell_steps"], busy])


def compare(options: argparse.Namespace, case: str, seed: int) -> str:
    trial = CASES[case](seed)
    job: Job = trial.job
    gradient = work_of(run(job | {"kind": "gradient"}))
    lines = []
    for keys in options.fit or [{}, {"coarse": False}]:
        fit = run(job | {"fit": job["fit"] | keys})
        last, (steps, seconds) = fit.summary["history"][-1], work_of(fit) / gradient
        scores = trial.judge(fit) | {"cell_steps": steps, "seconds": seconds, "rms": last["rms"]}
        scores |= {key: last[key] for key in ("evaluations", "coarse_evaluations")}
        figures = " ".join(f"{key}={value:.3g}" for key, value in scores.items())
        lines.append(f"{case} {seed} {json.dumps(keys)} {figures}")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--seed", type=int, default=0, help="the first")
    parser.add_argument("--count", type=int, default=2, help="seeds for each case")
    parser.add_argument("--jobs", type=int, default=2, help="cases at a time")
    parser.add_argument("--fit", type=json.loads, action="append", help="keys of [fit], as JSON")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.count)
    with ThreadPoolExecutor(options.jobs) as pool:
        tasks = [pool.submit(compare, options, c, seed) for c in options.cases for seed in seeds]
        for task in tasks:
            print(task.result(), flush=True)


if __name__ == "__main__":
    main()
