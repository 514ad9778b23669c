"""Fits seeded cases with the default settings, and scores each fitted field against the truth.

The real maps have no truth: they are scored on held-out patches, beside an RBF interpolation.
"""

import argparse
import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from fit_hearts import atrium, optical, ventricles
from fit_sheets import Sheet, flat, seen_in_part, sheet_trial, varied, with_several_sites
from fit_trial import Scores, Trial, run

SHEETS: dict[str, Callable[[int], Sheet]] = {
    "varied": varied,
    "late-pixels": lambda seed: replace(flat(seed), every=1, late=0.02),
    "late-clumps": lambda seed: replace(flat(seed), every=1 + seed // 2 % 2, clumps=2),
    "no-noise": lambda seed: replace(flat(seed), noise=0),
    "smooth": lambda seed: Sheet(seed, smooth=True),
    "smooth-sparse": lambda seed: Sheet(seed, smooth=True, every=4, noise=0.5),
    "finer-grid": lambda seed: replace(flat(seed), finer=2),
    "other-cell": lambda seed: replace(
        flat(seed), model={"name": "aliev-panfilov", "time_scale": 2.5}
    ),
    "correlated": lambda seed: replace(flat(seed), noise_length=1),
    "correlated-widely": lambda seed: replace(flat(seed), noise_length=3),
    "wrong-site": lambda seed: replace(flat(seed), site_error=3),
    "no-site": lambda seed: replace(varied(seed), told=False),
    "edge-site": lambda seed: replace(
        flat(seed), site=(0, seed // 2 % 2 * 9, 0), told=seed % 3 > 0
    ),
    "several-sites": with_several_sites,
    "site-outside": seen_in_part,
}
# With the option that gives each one's data.
HEARTS: dict[str, tuple[str, Callable[[Path, int], Trial]]] = {
    "healthy": ("ventricles", partial(ventricles, scarred=False)),
    "healthy-late": ("ventricles", partial(ventricles, scarred=False, late=3)),
    "ventricle-scar": ("ventricles", partial(ventricles, scarred=True)),
    "atrium": ("atrium", atrium),
    "optical": ("optical", optical),
}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=[*SHEETS, *HEARTS])
    parser.add_argument("--seed", type=int, default=0, help="the first")
    parser.add_argument("--count", type=int, default=10, help="seeds for each case")
    parser.add_argument("--jobs", type=int, default=2, help="fits at a time")
    parser.add_argument("--fit", type=json.loads, default={}, help="keys of [fit], as JSON")
    parser.add_argument("--beat", type=json.loads, default={}, help="keys of [[beat]], as JSON")
    # For tracing one fit. It only prints more, which is why it is off, and has no journal entry.
    parser.add_argument("--verdicts", action="store_true", help="print each in full")
    parser.add_argument(
        "--ventricles", type=Path, help="has mask_1.0mm.nii.gz and fibres_rulebased_1.0mm.nii.gz"
    )
    parser.add_argument("--atrium", type=Path, help="a CSV of x, y, z and time, with a header")
    parser.add_argument("--optical", type=Path, help="a CSV of 32 x 32 times")
    options = parser.parse_args()
    for case in HEARTS.keys() & options.cases:
        if getattr(options, HEARTS[case][0]) is None:
            parser.error(f"{case} needs --{HEARTS[case][0]}")
    return options


def score(options: argparse.Namespace, case: str, seed: int) -> tuple[Scores, str]:
    if case in SHEETS:
        trial = sheet_trial(SHEETS[case](seed))
    else:
        option, make = HEARTS[case]
        trial = make(getattr(options, option), seed)
    beats = [beat | options.beat for beat in trial.job["beat"]]
    fit = run(trial.job | {"fit": trial.job["fit"] | options.fit, "beat": beats})
    beat, verdict = fit.summary["beats"][0], fit.summary["verdict"]
    scores = trial.judge(fit) | {"converged": float(verdict.startswith("Converged"))}
    if "holds" in scores:
        scores["wrong_but_converged"] = scores["converged"] * (1 - scores["holds"])
    scores |= {key: beat[key] or 0 for key in ("rms", "correlation", "unevenness")}
    scores |= {"set_aside": len(beat["set_aside"]), "sources": len(beat.get("sources", []))}
    return scores | {"evaluations": fit.summary["history"][-1]["evaluations"]}, verdict


def describe(scores: Scores) -> str:
    return " ".join(f"{key}={value:.3g}" for key, value in scores.items())


def main() -> None:
    options = parse()
    seeds = range(options.seed, options.seed + options.count)
    with ThreadPoolExecutor(options.jobs) as pool:
        fits = {case: pool.map(partial(score, options, case), seeds) for case in options.cases}
        for case, results in fits.items():
            columns: dict[str, list[float]] = {}
            for seed, (scores, verdict) in zip(seeds, results, strict=True):
                print(case, seed, describe(scores), verdict * options.verdicts, flush=True)
                for key, value in scores.items():
                    columns.setdefault(key, []).append(value)
            means = {key: float(np.mean(values)) for key, values in columns.items()}
            print(case, "mean", describe(means), flush=True)


if __name__ == "__main__":
    main()
