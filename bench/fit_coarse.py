"""Fits seeded cases on several builds or with several settings, and compares the fields.

    python bench/fit_coarse.py all --adhex OTHER_BUILD build/bin/adhex --keep FOLDER
    python bench/fit_coarse.py slab --fit '{"coarse": false}' --fit '{}'

Each fit has one thread. `false` counts the cells with a trust over 0.5 that are off by over a
factor of 1.5. The last lines give each case's means over its seeds, as multiples of the first
variant's, and the sums of `false` and of the exact gradients.
"""

import argparse
import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
from fit_sheets import Sheet, isotropic, recording, sheet_trial, true_factor
from fit_trial import (
    PROGRAM,
    SCAR,
    Array,
    Job,
    Run,
    Scores,
    Trial,
    as_fit,
    paced_job,
    rms,
    run,
    score_field,
)


def count_false(fit: Run, true_sigma_l: Array) -> Scores:
    is_off = abs(np.log(fit.arrays["sigma_l"] / true_sigma_l)) > np.log(1.5)
    return {"false": float((is_off & (fit.arrays["trust"] > 0.5)).sum())}


def waves(random: np.random.Generator, place: Array) -> Array:
    """Factors within 25% of 1, with periods of 14 to 19 mm."""
    phase = place / random.uniform(14, 19, 3) + random.random(3) * (place.max((0, 1, 2)) > 0)
    return np.asarray(1 + 0.25 * np.cos(2 * np.pi * phase).prod(-1))


def anisotropic_trial(job: Job, guess: Job, truth: Array, noise: Array, least: float) -> Trial:
    """`truth` is the factor of both conductivities. It is judged where the map has times."""
    tissue = guess | {name: guess[name] * truth for name in ("sigma_l", "sigma_t")}
    times = run(job | {"tissue": tissue}).arrays["activation_0"] + noise
    seen = np.isfinite(times)

    def judge(fit: Run) -> Scores:
        errors = np.log(fit.arrays["sigma_l"] / tissue["sigma_l"])[seen]
        return {"error": rms(errors) / rms(np.log(truth[seen]))} | count_false(
            fit, tissue["sigma_l"]
        )

    return Trial(as_fit(job, guess, times, {"scale": [least, 1.25]}), judge)


def meeting(seed: int, shape: tuple[int, int, int], sites: int, duration: float) -> Trial:
    """The main job's tissue, whose fronts meet after a long way along and across the fibres."""
    random = np.random.default_rng(seed)
    place = np.moveaxis(np.indices(shape, float), 0, -1) * 0.125
    angle = np.linspace(-1, 1, shape[2]) + 0.2 * np.sin(place[..., 0] / 11 + random.uniform(0, 6))
    fibres = np.stack([np.cos(angle), np.sin(angle), 0 * angle], -1)
    job = paced_job(np.ones(shape, bool), 0.125, duration, (0, 0, 0), 1.5)
    shares = (random.random(3) + np.outer(range(sites), [0.62, 0.41, 0.55])) % 1
    pulse = job["beat"][0]["stimulus"][0]
    centres = (shares * place[-1, -1, -1]).tolist()
    job["beat"][0]["stimulus"] = [pulse | {"center": centre} for centre in centres]
    guess = {"sigma_l": 0.28, "sigma_t": 0.07, "fibres": fibres}
    return anisotropic_trial(job, guess, waves(random, place), random.normal(0, 0.2, shape), 0.3)


def wall(seed: int, points: int = 0) -> Trial:
    """Half a hollow ball at 0.25 mm, with a ventricle's tissue and a round scar in its wall."""
    random = np.random.default_rng(seed)
    place = np.moveaxis(np.indices((144, 144, 72)), 0, -1) * 0.25 - (17.9, 17.9, 0.1)
    radius = np.linalg.norm(place, axis=-1)
    around = np.cross((0.01, 0, 1), place)
    around /= np.linalg.norm(around, axis=-1, keepdims=True)
    helix = np.clip((radius - 14.5) / 3, -1, 1)[..., None]
    fibres = np.cos(helix) * around + np.sin(helix) * np.cross(place / radius[..., None], around)

    def in_wall(turn: float, rise: float) -> Array:
        return np.asarray(
            14.5
            * np.array([np.cos(turn) * np.cos(rise), np.sin(turn) * np.cos(rise), np.sin(rise)])
        )

    turn = random.uniform(0, 2 * np.pi)
    scar = np.linalg.norm(place - in_wall(turn + 1.2, 0.6), axis=-1) < random.uniform(5, 7)
    job = paced_job(abs(radius - 14.5) < 3, 0.25, 75, in_wall(turn, 0.5) - place[0, 0, 0], 3)
    guess = {"sigma_l": 0.35, "sigma_t": 0.12, "fibres": fibres}
    noise = random.normal(0, 0.3, scar.shape)
    trial = anisotropic_trial(job, guess, np.where(scar, 0.4, 1), noise, 0.1)
    if points:  # Only so many cells have a time.
        times = trial.job["beat"][0]["observed"]
        recorded = random.permutation(np.flatnonzero(np.isfinite(times)))
        times.flat[recorded[points:]] = np.nan
    return trial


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
        error = rms(errors) / rms(1 - np.array(list(truth.values())))
        return {"error": error} | count_false(fit, tissue["sigma_l"])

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
        scores = score_field(fitted, truth) | count_false(fit, sheet.sigma * truth)
        return scores | {"inside": fitted[inside].mean()}

    observed = recording(sheet, times)
    return Trial(as_fit(job, isotropic(0.9 * sheet.sigma), observed, {"scale": [0.1, 1.5]}), judge)


def fine_sheet(seed: int, **changes: object) -> Trial:
    """40 mm at 0.2 mm, with a round scar for odd seeds and a smooth field for even ones."""
    random = np.random.default_rng(seed)
    scar = (*random.uniform(22, 28, 2), random.uniform(3.5, 6)) if seed % 2 else ()
    sheet = Sheet(seed, (200, 200, 1), 0.2, 0.15, (*random.uniform(2, 12, 2), 0), scar, not scar)
    sheet = replace(sheet, guess=random.uniform(0.7, 1.4), clock=random.uniform(-30, 30))
    sheet = replace(sheet, **changes)  # type: ignore[arg-type]
    trial, truth = sheet_trial(sheet), true_factor(sheet, 1)
    return Trial(trial.job, lambda fit: trial.judge(fit) | count_false(fit, sheet.sigma * truth))


CASES: dict[str, Callable[[int], Trial]] = {
    "slab": partial(slab, fields=1),
    "slab-two-fields": partial(slab, fields=2),
    "meeting": partial(meeting, shape=(512, 512, 1), sites=3, duration=100),
    "meeting-in-depth": partial(meeting, shape=(256, 128, 48), sites=2, duration=55),
    "wall": wall,
    "sparse-wall": partial(wall, points=1500),
    "thin-scar": partial(thin, channel=False),
    "channel": partial(thin, channel=True),
    "map": fine_sheet,
    "electrodes": partial(fine_sheet, every=10, noise=0.5, late=0.02),
    "wrong-site": partial(fine_sheet, site_error=3),
}


Variant = tuple[str, Job]  # A program, and keys of [fit].
SUMMED = ("false", "gradients")
AVERAGED = ("error", "runs", "coarse", "cell_steps", "seconds")


def score(trial: Trial, variant: Variant) -> Scores:
    program, keys = variant
    fit = run(trial.job | {"fit": trial.job["fit"] | keys}, program)
    effort, history = fit.summary["effort"], fit.summary["history"]
    busy = sum(effort[part] for part in ("computing", "recomputing", "packing", "saving", "other"))
    return trial.judge(fit) | {
        "runs": history[-1]["evaluations"],
        "gradients": sum(row["gradient_norm"] is not None for row in history),
        "coarse": history[-1]["coarse_evaluations"],
        "cell_steps": effort["cell_steps"],
        "seconds": busy,
        "rms": history[-1]["rms"],
        "converged": fit.summary["verdict"].startswith("Converged"),
    }


def compare(variants: list[Variant], keep: Path | None, case: str, seed: int) -> list[Scores]:
    trial, kept = CASES[case](seed), keep and keep / f"{case}-{seed}.json"
    first = json.loads(kept.read_text()) if kept and kept.exists() else score(trial, variants[0])
    if kept:
        kept.write_text(json.dumps(first, default=float))
    scores = [first, *(score(trial, variant) for variant in variants[1:])]
    for number, own in enumerate(scores):
        figures = " ".join(f"{key}={value:.4g}" for key, value in own.items())
        print(f"{case} {seed}, variant {number}: {figures}", flush=True)
    return scores


def summarise(case: str, by_seed: list[list[Scores]]) -> None:
    def total(key: str, variant: int) -> float:
        return sum(scores[variant][key] for scores in by_seed)

    for variant in range(1, len(by_seed[0])):
        ratios = [
            f"{key} x{total(key, variant) / max(total(key, 0), 1e-9):.3f}" for key in AVERAGED
        ]
        sums = [f"{key} {total(key, 0):.0f} to {total(key, variant):.0f}" for key in SUMMED]
        print(f"{case}, variant {variant}:", ", ".join(ratios + sums))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=[*CASES, "all"])
    parser.add_argument("--seed", type=int, default=0, help="the first")
    parser.add_argument("--count", type=int, default=2, help="seeds for each case")
    parser.add_argument("--jobs", type=int, default=2, help="cases at a time")
    parser.add_argument("--adhex", nargs="+", default=[PROGRAM])
    parser.add_argument("--fit", type=json.loads, action="append", help="keys of [fit], as JSON")
    parser.add_argument(
        "--keep",
        type=Path,
        help="a folder for the first variant's scores, which are then used again",
    )
    options = parser.parse_args()
    if options.keep:
        options.keep.mkdir(parents=True, exist_ok=True)
    variants = list(product(options.adhex, options.fit or [{}]))
    seeds = range(options.seed, options.seed + options.count)
    with ThreadPoolExecutor(options.jobs) as pool:
        tasks = {
            case: [pool.submit(compare, variants, options.keep, case, seed) for seed in seeds]
            for case in (CASES if "all" in options.cases else options.cases)
        }
        scores = {case: [task.result() for task in own] for case, own in tasks.items()}
    for case, by_seed in scores.items():
        summarise(case, by_seed)


if __name__ == "__main__":
    main()
