"""Fits both conductivities from one beat or several, and sets each one's trust beside its error.

The error is a share of a uniform guess's, so about 1 means that the fit has found nothing.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
from fit_sheets import correlated
from fit_trial import Array, Job, paced_job, rms, run

SIGMA = {"sigma_l": 0.4, "sigma_t": 0.15}  # S/m
SITES = (0.5, 0.5), (0.1, 0.1), (0.9, 0.15), (0.15, 0.85)  # As shares of the tissue's size.
# The grid's shape and spacing, the number of electrodes or 0 for a map, and keys of [fit].
KINDS: dict[str, tuple[tuple[int, int, int], float, int, Job]] = {
    "map": ((56, 56, 1), 0.35, 0, {}),
    "electrodes": ((56, 48, 1), 0.4, 300, {}),
    "coarse": ((72, 72, 1), 0.25, 0, {"coarse": 2}),
    "wall": ((36, 36, 4), 0.4, 0, {}),
    "regions": ((48, 48, 1), 0.4, 0, {"regions": np.indices((48, 48, 1))[0] // 16}),
}


def recording(random: np.random.Generator, times: Array, spacing: float, count: int) -> Array:
    noisy: Array = times + random.normal(0, 0.2, times.shape)
    if count == 0:
        return noisy
    cells = np.unravel_index(random.choice(times.size, count, replace=False), times.shape)
    return np.column_stack([np.transpose(cells) * spacing, noisy[cells]])


def score(kind: str, beats: int, seed: int) -> list[float]:
    shape, spacing, electrodes, keys = KINDS[kind]
    random = np.random.default_rng(seed)
    truth = {}
    for name, sigma in SIGMA.items():
        level = correlated(random, shape, 2.5 / spacing)
        if "regions" in keys:
            level = random.normal(size=3)[keys["regions"]]
        truth[name] = sigma * np.exp(0.15 * level)
    sites = [(*np.multiply(site, shape[:2]) * spacing, 0) for site in np.roll(SITES, -seed, 0)]
    jobs = [paced_job(np.ones(shape, bool), spacing, 100, site, 1.5) for site in sites[:beats]]
    job = jobs[0] | {"tissue": truth, "beat": [one["beat"][0] for one in jobs]}
    maps = run(job).arrays
    for number, beat in enumerate(job["beat"]):
        beat["observed"] = recording(random, maps[f"activation_{number}"], spacing, electrodes)
    bounds = {name: [sigma / 2.5, 2 * sigma] for name, sigma in SIGMA.items()}
    table = {"parameters": list(bounds), "bounds": bounds} | keys
    fit = run(job | {"kind": "fit", "tissue": SIGMA, "fit": table}).arrays
    errors = [rms(fit[name] - truth[name]) / rms(SIGMA[name] - truth[name]) for name in SIGMA]
    return errors + [float(np.median(fit[f"trust_{name}"])) for name in SIGMA]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="+", choices=list(KINDS))
    parser.add_argument("--beats", type=int, nargs="+", default=[1, 2, 4])
    parser.add_argument("--count", type=int, default=4, help="seeds")
    parser.add_argument("--jobs", type=int, default=2, help="fits at a time")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        for kind in options.kinds:
            for beats in options.beats:
                scores = np.array(list(pool.map(partial(score, kind, beats), range(options.count))))
                errors, trusts = np.split(scores.mean(axis=0).round(2), 2)
                print(f"{kind}, {beats} beats: errors {errors}, median trusts {trusts}", flush=True)


if __name__ == "__main__":
    main()
