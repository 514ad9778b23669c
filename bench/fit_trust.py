"""Scores trust and error bars on planted truths.

`bars` gives the share of the cells whose 90% interval holds the truth. `trust` plants a slow patch
anywhere, and gives the share of its depth that the fit finds, for each range of trust there.
"""

import argparse
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise

import numpy as np
from fit_planted import SIGMA, TISSUES, Planted, planted
from fit_trial import Scores, run

TRUSTED = 0.5
TRUST_RANGES = (0, 0.1, 0.3, 0.5, 0.7, 0.9, 1.01)


def score_bars(case: Planted, members: int) -> Scores:
    fit = run(case.job | {"fit": case.job["fit"] | {"error_bars": members}}).arrays
    low, high = (
        np.array([fit[f"sigma_l{end}"], fit[f"sigma_t{end}"]]) for end in ("_low", "_high")
    )
    truth, trusted = np.array([case.truth, case.across * case.truth]), fit["trust"] >= TRUSTED
    holds = ((low <= truth) & (truth <= high)).mean(axis=0)
    scores = {"holds": holds.mean(), "half_width": np.median(np.log(high / low)) / 2}
    for name, cells in (("where_trusted", trusted), ("elsewhere", ~trusted)):
        if cells.mean() > 0.05:
            scores[name] = holds[cells].mean()
    return scores


def report_bars(options: argparse.Namespace, pool: ThreadPoolExecutor, seeds: range) -> None:
    groups: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    cases = list(pool.map(partial(planted, tissue=options.tissue), seeds))
    scored = pool.map(partial(score_bars, members=options.members), cases)
    for seed, case, scores in zip(seeds, cases, scored, strict=True):
        if options.each:
            print(seed, case.field, case.recording, *(f"{k}={v:.3f}" for k, v in scores.items()))
        for group in (case.field, case.recording, "all"):
            for key, value in scores.items():
                groups[group][key].append(value)
    for group, columns in groups.items():
        means = " ".join(f"{key}={np.mean(values):.3f}" for key, values in columns.items())
        least, most = np.quantile(columns["holds"], [0.1, 0.9])
        print(f"{group:15} {means} middle_80%_of_fits={least:.2f}..{most:.2f}")


def recovery(seed: int, tissue: str) -> tuple[float, float]:
    """The patch's mean trust, and the share of it that is found."""
    case = planted(seed, tissue, "patch")
    fit, patch = run(case.job).arrays, case.truth < SIGMA
    found = np.log(fit["sigma_l"] / np.median(fit["sigma_l"]))[patch].mean()
    return fit["trust"][patch].mean(), found / np.log(case.truth.min() / SIGMA)


def report_trust(options: argparse.Namespace, pool: ThreadPoolExecutor, seeds: range) -> None:
    trust, found = np.transpose(list(pool.map(partial(recovery, tissue=options.tissue), seeds)))
    for least, most in pairwise(TRUST_RANGES):
        shares = found[(least <= trust) & (trust < most)]
        mean = shares.mean() if shares.size else np.nan
        print(f"trust {least} to {min(most, 1)}: {shares.size} patches, {mean:.2f} found")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["bars", "trust"])
    parser.add_argument("--seed", type=int, default=1000, help="the first")
    parser.add_argument("--count", type=int, default=48)
    parser.add_argument("--jobs", type=int, default=2, help="fits at a time")
    parser.add_argument("--members", type=int, default=12)
    parser.add_argument("--tissue", choices=list(TISSUES), default="sheet")
    # For tracing one fit. It only prints more, which is why it is off, and has no journal entry.
    parser.add_argument("--each", action="store_true", help="print each fit's scores")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        report = report_bars if options.what == "bars" else report_trust
        report(options, pool, range(options.seed, options.seed + options.count))


if __name__ == "__main__":
    main()
