"""Fits from first guesses that are far too slow, by each kind of parameter.

PYTHONPATH=build/python python bench/slow_guess.py
"""

from typing import Any

import adhex
import numpy as np

SHAPE = (40, 40, 1)
BOUNDS = {
    "scale": [0.1, 12],
    "tau_in": [0.15, 2],
    "tau_close": [50, 1000],
    "chi": [100, 3000],
    "cm": [0.007, 0.2],
}
SLOW_TISSUE = {"sigma_l": 0.06, "sigma_t": 0.024}
# The fitted parameters, and how the guess differs from the truth.
CASES: list[tuple[list[str], dict[str, Any]]] = [
    (["scale"], {"tissue": SLOW_TISSUE}),
    (["tau_in"], {"model": {"tau_in": 0.9}}),
    (["tau_in"], {"model": {"tau_in": 1.8}}),
    (["chi"], {"model": {"chi": 700}}),
    (["cm"], {"model": {"cm": 0.15}}),
    (["scale", "tau_in"], {"tissue": SLOW_TISSUE}),
    (["scale", "tau_in"], {"tissue": SLOW_TISSUE, "model": {"tau_in": 1.8}}),
    (["scale", "chi"], {"tissue": SLOW_TISSUE}),
    (["scale", "cm"], {"tissue": SLOW_TISSUE, "model": {"cm": 0.05}}),
    (["scale", "tau_close"], {"tissue": SLOW_TISSUE}),
]


def recorded_job(cluster: adhex.Cluster) -> adhex.Job:
    """A 10 mm sheet with a slow patch, and its times with 0.1 ms of noise."""
    x, y, _ = 0.25 * np.indices(SHAPE)
    patch = np.where(np.hypot(x - 6, y - 5) < 2, 0.6, 1)
    beat = {"stimulus": [{"center": [0, 0, 0], "radius": 2, "duration": 2, "amplitude": 0.5}]}
    job = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [1, 1, 1]},
            "time": {"duration": 50},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
            "beat": [beat],
        }
    )
    truth = cluster.run(job.replace(tissue={"sigma_l": 0.3 * patch, "sigma_t": 0.12 * patch}))
    times = truth.activation() + np.random.default_rng(0).normal(0, 0.1, SHAPE)
    return job.replace(
        kind="fit", accept=["units", "coarse-grid"], beat=[beat | {"observed": times}]
    )


def main() -> None:
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        job = recorded_job(cluster)
        for names, guess in CASES:
            bounds = {name: BOUNDS[name] for name in names}
            fit = {"parameters": names, "bounds": bounds, "iterations": 30}
            result = cluster.run(job.replace(fit=fit, **guess))
            history = result.info["history"]
            needed = next((row["evaluations"] for row in history if row["rms"] < 0.15), None)
            medians = {n: f"{np.median(result[n]):.3g}" for n in names if n != "scale"}
            print(names, guess, f"\n    to 0.15 ms: {needed}; last {history[-1]['rms']:.3g} ms;")
            print("   ", medians, result.digest[:8], result.info["verdict"][:80], flush=True)


if __name__ == "__main__":
    main()
