"""Small planted sheets. A cell is false if it is over 20% off, and trusted above 0.5."""

import logging
import sys

import adhex
import numpy as np

logging.getLogger("adhex").setLevel(logging.ERROR)
CONTROL = "control" in sys.argv
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}}
SIGMA = 0.45


def cluster():
    return adhex.Cluster(nodes=1, threads=1)


def site(x, y, **keys):
    return {"center": [x, y, 0], "radius": 2, "amplitude": 0.9, "duration": 2} | keys


def isotropic(sigma):
    return {"sigma_l": sigma, "sigma_t": sigma}


def forward(shape, stimuli, duration, **grid):
    """The keys of a job in uniform tissue, with cells of 0.5 mm."""
    return {
        "kind": "forward",
        "grid": {"shape": list(shape), "spacing": 0.5} | grid,
        "time": {"duration": duration},
        "tissue": isotropic(SIGMA),
        "beat": [{"stimulus": stimuli}],
    }


def points(dice, times, count, noise):
    """Rows of x, y, z and a noisy time, at random cells."""
    cells = dice.choice(np.argwhere(np.isfinite(times)), count, replace=False)
    return np.column_stack([0.5 * cells, dice.normal(times[tuple(cells.T)], noise)])


def fit_to_times(keys, times, observed, stimuli, fit=FIT):
    return keys | {
        "kind": "fit",
        "time": {"duration": round(1.3 * np.nanmax(times) + 10)},
        "tissue": isotropic(0.4),
        "beat": [{"stimulus": stimuli, "observed": observed}],
        "fit": fit,
    }


def two_walls():
    """The mask of a U whose arms are 1 mm apart, and that of its far arm."""
    x, y, _ = np.indices((48, 26, 1))
    return (x >= 38) | (y < 12) | (y >= 14), (x < 38) & (y >= 14)


def judge(field, trust, verdict):
    """The share of cells that are false and trusted in a fit that converged, and words on it."""
    ratio = field / SIGMA
    wrong = (trust > 0.5) & (abs(ratio - 1) > 0.2)
    words = f"{wrong.mean():.1%} of the cells are false and trusted"
    if wrong.any():
        words += (
            f", at {ratio[wrong].min():.2f} to {ratio[wrong].max():.2f} of the truth and a trust "
            f"of up to {trust[wrong].max():.2f}"
        )
    return wrong.mean() * verdict.startswith("Converged"), f"{words}: {verdict[:60]!r}"


def end(name, fails, words):
    print(f"{name} {'FAILS' if fails else 'holds'}: {words}")
    sys.exit(int(fails))
