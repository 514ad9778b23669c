"""How often a prediction's 90% intervals hold the true times of a new pacing site.

Each seed is a random sheet, as in fit_rivals.py. Even seeds have fibres that the fit is not told
of. The width is the mean of the intervals', over the RMS error of the prediction.
"""

import argparse
import logging
from dataclasses import dataclass

import adhex
import numpy as np
from fit_rivals import FIT, Keys, recorded, sheet, tissue
from numpy.random import Generator
from scipy import ndimage

KINDS = {
    "times": "one beat's map, or 30 to 300 points of it",
    "crossing": "two or three such beats",
    "ecg": "one beat's ECG alone",
    "cut": "as times, with only 4 iterations",
    "cut-ecg": "as ecg, with only 6 iterations",
    "misled": "as times, with the fibres of even seeds given wrongly",
    "bent": "as misled, with true fibres that also bend by 15 degrees RMS",
    "few": "as times, with 1 to 12 points",
    "scar-few": "as few, always with a scar",
    "misled-ecg": "as ecg, with the fibres of even seeds given wrongly",
    "near-ecg": "as ecg, with 16 unipolar electrodes 1 mm above the sheet",
    "scar-ecg": "as ecg, always with a scar",
    "fibres": "as crossing, with the fibres and both conductivities fitted",
    "lost-ecg": "as ecg, with a site that is pinned 6 mm off",
}
SPACING = 0.5


@dataclass
class Score:
    held: float  # The share of the cells.
    width: float  # ms
    error: float  # ms
    work: float  # Million cell-steps of the fit, with its samples.
    about: str


def site_in(dice: Generator, side: float) -> np.ndarray:
    return (
        dice.uniform(1.5, side - 1.5, 2)
        if dice.random() < 0.6
        else dice.choice([1.5, side - 1.5], 2)
    )


def conduction(angle: np.ndarray | float, root: float, scale: np.ndarray | float) -> Keys:
    fibres = np.stack([np.cos(angle), np.sin(angle), 0 * angle], axis=-1)
    return {
        "sigma_l": 0.45 * root * scale,
        "sigma_t": 0.45 / root * scale,
        "fibres": fibres[:, :, None] if fibres.ndim > 1 else fibres.tolist(),
    }


def bending(dice: Generator, cells: int) -> np.ndarray:
    hills = ndimage.gaussian_filter(dice.normal(size=(cells, cells)), dice.uniform(2, 4) / SPACING)
    return np.asarray(np.radians(15) * (hills - hills.mean()) / hills.std())


def score(kind: str, seed: int, samples: int, cluster: adhex.Cluster) -> Score:
    dice = np.random.default_rng(seed)
    is_unknown, is_ecg = seed % 2 == 0, kind.endswith("ecg")
    cells = int(dice.integers(32, 45))
    side = (cells - 1) * SPACING
    form = str(dice.choice(["flat", "smooth", "smooth", "scar", "graded", "half"]))
    form = "scar" if kind.startswith("scar") else form
    scale = tissue(dice, cells, SPACING, [form])
    angle, root = dice.uniform(0, np.pi), np.sqrt(dice.uniform(1.5, 3))
    beats = int(dice.integers(2, 4)) if kind in ("crossing", "fibres") else 1
    sites = [site_in(dice, side) for _ in range(beats + 1)]
    while min(np.linalg.norm(sites[-1] - one) for one in sites[:-1]) < side / 4:
        sites[-1] = site_in(dice, side)

    bends = bending(dice, cells) if kind == "bent" else 0
    job = sheet(cells, SPACING, sites, tissue=conduction(angle + bends, root, scale))
    job = job.replace(time={"duration": 140, "trace_interval": 1 if is_ecg else None})
    if is_ecg:
        far, near = ([-30, -30, 15], [50, 50, 40], (9, 3)), ([0, 0, 1], [side, side, 1], (16, 3))
        job = job.replace(signals={"positions": dice.uniform(*near if kind == "near-ecg" else far)})
    truth = cluster.run(job)
    count, noise = dice.choice([0, 30, 50, 100, 300]), dice.choice([0.2, 0.5, 1])
    if kind.endswith("few"):
        count = dice.choice([1, 2, 3, 5, 8, 12])
    level = dice.uniform(0.75, 1.3)
    guess = conduction(angle, root, level)
    if is_unknown and kind in ("misled", "misled-ecg", "bent", "fibres"):
        guess = conduction(angle + dice.uniform(-0.8, 0.8), np.sqrt(2), level)
    elif is_unknown:
        guess = conduction(0, 1, level)

    duration = round(1.3 * max(np.nanmax(truth.activation(beat)) for beat in range(beats)) + 10)
    *paced, new = job.keys["beat"]
    if is_ecg:
        rows = truth.signals()[:, :duration]
        seen = [{"observed_signals": dice.normal(rows, 0.02 * abs(rows).max())}]
    else:
        maps = [truth.activation(beat) for beat in range(beats)]
        seen = [{"observed": recorded(dice, one, SPACING, count, noise)} for one in maps]
    fit = (
        FIT
        | {"samples": samples}
        | {"cut": {"iterations": 4}, "cut-ecg": {"iterations": 6}}.get(kind, {})
    )
    if kind == "fibres":
        bounds = {"sigma_l": [0.05, 2], "sigma_t": [0.03, 2]}
        fit |= {"parameters": ["sigma_l", "sigma_t", "fibres"], "bounds": bounds}
    if kind == "lost-ecg":
        inwards = side / 2 - sites[0]
        center = [*(sites[0] + 6 * inwards / np.linalg.norm(inwards)), 0]
        paced = [{"stimulus": [paced[0]["stimulus"][0] | {"center": center, "pinned": True}]}]
    beat = [one | more for one, more in zip(paced, seen, strict=True)]
    fitted = cluster.run(
        job.replace(kind="fit", time={"duration": duration}, tissue=guess, beat=beat, fit=fit)
    )
    result = cluster.run(job.replace(tissue=guess, beat=[new], fit={"continue_from": fitted}))

    true = truth.activation(beats)
    low, high = (np.nan_to_num(result[f"activation_0_{end}"], nan=140) for end in ("low", "high"))
    told = "unknown" if is_unknown else "known"
    points = "ECG" if is_ecg else f"{count or 'map'} at {noise} ms"
    return Score(
        float(np.mean((low <= true) & (true <= high))),
        float(np.mean(high - low)),
        float(np.sqrt(np.nanmean((result.activation() - true) ** 2))),
        fitted.info["effort"]["cell_steps"] / 1e6,
        f"{form}, {told}, {points}: {fitted.info['verdict'].split()[0]}",
    )


def summary(scores: list[Score]) -> str:
    held, width, error = np.array([(one.held, one.width, one.error) for one in scores]).T
    return (
        f"held {held.mean():.3f} (least {held.min():.2f}), width {width.mean():.2f} ms, error "
        f"{error.mean():.2f} ms: {width.mean() / error.mean():.1f} times "
        f"(median of the sheets {np.median(width / error):.1f})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=KINDS, help="; ".join(map(": ".join, KINDS.items())))
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 19], metavar=("FIRST", "LAST"))
    parser.add_argument("--samples", type=int, default=16)
    options = parser.parse_args()
    logging.getLogger("adhex").setLevel(logging.ERROR)
    scores = {}
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        for seed in range(options.seeds[0], options.seeds[1] + 1):
            one = scores[seed] = score(options.kind, seed, options.samples, cluster)
            print(
                f"{seed:5} {one.held:5.2f} {one.width:6.2f} {one.error:6.2f}  {one.about}",
                flush=True,
            )
    for name, odd in ("unknown fibres", [0]), ("known fibres", [1]), ("all", [0, 1]):
        if chosen := [one for seed, one in scores.items() if seed % 2 in odd]:
            print(f"{name:15} {summary(chosen)}")


if __name__ == "__main__":
    main()
