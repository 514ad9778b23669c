"""Compares a fit with SciPy's L-BFGS-B on the same objective.

SciPy gets the engine's misfit and gradient through the Python package, and the regulariser from
this file. The goal is 1% above its final loss. The table gives the evaluations that each needs to
get there. The exit status is 1 if a fit misses the goal, or needs over 1.2 times SciPy's count.
"""

import argparse
import sys
from dataclasses import dataclass
from typing import Any

import adhex
import numpy as np
from numpy.typing import NDArray
from scipy.optimize import minimize

Array = NDArray[np.float64]
HEALTHY = {"sigma_l": 0.2, "sigma_t": 0.1}
DEFAULT_WEIGHTS = {"smoothness": 0.005, "total_variation": 0.03}  # For dense maps.
ROUNDING = 0.003
ITERATIONS = 50


@dataclass(frozen=True)
class Case:
    """A 12 mm square with a round scar."""

    spacing: float = 0.25
    layers: int = 1
    parameters: tuple[str, ...] = ("sigma_l", "sigma_t")
    sites: tuple[tuple[float, float], ...] = ((1, 1),)
    guess: float = 1  # Times the healthy values, as are the bounds.
    bounds: tuple[float, float] = (0.1, 2)
    noise: float = 0.2
    recorded: float = 1
    offset: float | str = 0
    regulariser: str = "smoothness"
    weight: float | None = None

    @property
    def shape(self) -> tuple[int, int, int]:
        return (round(12 / self.spacing), round(12 / self.spacing), self.layers)


CASES = {
    "sheet": Case(),
    "sigma_l alone": Case(parameters=("sigma_l",)),
    "slab": Case(spacing=0.3, layers=6),
    "fine sheet": Case(spacing=0.15),
    "three beats": Case(sites=((1, 1), (11, 2), (5, 11))),
    "5% recorded": Case(recorded=0.05, weight=0.005),
    "unknown offset": Case(offset="fit"),
    "slow guess": Case(guess=0.2),
    "tight bounds": Case(bounds=(0.5, 1.05)),
    "total variation": Case(regulariser="total_variation"),
    "strong smoothing": Case(weight=1),
    "no noise or smoothing": Case(noise=0, weight=0),
}


def make_job(case: Case, cluster: adhex.Cluster) -> adhex.Job:
    """A gradient job at the first guess, with recordings of the scarred tissue."""
    x, y, _ = np.indices(case.shape) * case.spacing
    factor = 1 - 0.7 / (1 + np.exp(5 * (np.hypot(x - 6, y - 6) - 2.2)))
    pulse = {"radius": 1.5, "start": 0, "duration": 2, "amplitude": 0.5}
    beats: list[dict[str, Any]] = [
        {"stimulus": [pulse | {"center": [*site, 0]}]} for site in case.sites
    ]
    truth = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": case.shape, "spacing": case.spacing, "blocks": [1, 1, 1]},
            "time": {"dt": 0.5 * case.spacing**2 + 0.02, "duration": 70},
            "tissue": {name: value * factor for name, value in HEALTHY.items()},
            "beat": beats,
        }
    )
    maps = cluster.run(truth)
    random = np.random.default_rng(0)
    for number, beat in enumerate(beats):
        noisy = maps.activation(number) + random.normal(0, case.noise, case.shape)
        beat["observed"] = np.where(random.random(case.shape) < case.recorded, noisy, np.nan)
        beat["offset"] = case.offset
    guess = {name: value * case.guess for name, value in HEALTHY.items()}
    return truth.replace(kind="gradient", tissue=guess, beat=beats)


def regulariser(case: Case, levels: Array) -> tuple[float, Array]:
    """As docs/fitting.md defines it. The first axis of `levels` counts the fields."""
    weight = DEFAULT_WEIGHTS[case.regulariser] if case.weight is None else case.weight
    axes = (1, 2, 3)
    rises = [np.diff(levels, axis=a, append=levels.take([-1], a)) / case.spacing for a in axes]
    squared = np.sum(np.square(rises), axis=0)
    if case.regulariser == "smoothness":
        cost, stiffness = squared / 2, np.ones_like(squared)
    else:
        length = np.sqrt(squared + ROUNDING**2)
        cost, stiffness = length - ROUNDING, 1 / length
    pulls = [np.diff(stiffness * r, axis=a, prepend=0) for a, r in zip(axes, rises, strict=True)]
    cell_weight = weight / levels[0].size
    return cell_weight * cost.sum(), -cell_weight / case.spacing * np.sum(pulls, axis=0)


def scipy_losses(case: Case, job: adhex.Job, cluster: adhex.Cluster) -> list[float]:
    """The loss at each evaluation. SciPy's tests for stopping early assume a scale, so are off."""
    misfit = adhex.value_and_grad(job, case.parameters, cluster)
    healthy = misfit.pack(**{name: HEALTHY[name] for name in case.parameters})
    losses: list[float] = []

    def objective(levels: Array) -> tuple[float, Array]:
        loss, gradient = misfit(np.exp(levels))
        penalty, slopes = regulariser(case, levels.reshape(-1, *case.shape))
        losses.append(loss + penalty)
        return losses[-1], gradient * np.exp(levels) + slopes.ravel()

    bounds = np.log(np.outer(healthy, case.bounds)).tolist()
    options: Any = {"maxiter": ITERATIONS, "gtol": 0, "ftol": 0}
    start = np.log(healthy * case.guess)
    minimize(objective, start, jac=True, method="L-BFGS-B", bounds=bounds, options=options)
    return losses


def compare(name: str, case: Case, cluster: adhex.Cluster) -> bool:
    job = make_job(case, cluster)
    settings = {
        "parameters": case.parameters,
        "bounds": {p: [HEALTHY[p] * factor for factor in case.bounds] for p in case.parameters},
        "regulariser": case.regulariser,
        "smoothness": DEFAULT_WEIGHTS[case.regulariser] if case.weight is None else case.weight,
        "screen": False,
    }
    history = cluster.run(job.replace(kind="fit", fit=settings)).info["history"]
    losses = scipy_losses(case, job, cluster)
    goal = 1.01 * min(losses)
    theirs = next(count for count, loss in enumerate(losses, 1) if loss <= goal)
    ours = next((row["evaluations"] for row in history if row["loss"] <= goal), np.inf)
    final = f"{min(losses):.4g} | {history[-1]['loss']:.4g}"
    print(f"| {name} | {final} | {theirs} | {ours} | {ours / theirs:.2f} |", flush=True)
    return bool(ours <= 1.2 * theirs)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES, help="by default, all")
    names = parser.parse_args().case or CASES
    print("| problem | SciPy's loss | adhex's loss | SciPy's count | adhex's count | ratio |")
    print("|---|---|---|---|---|---|")
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        passed = [compare(name, CASES[name], cluster) for name in names]
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
