"""Small planted sheets and slabs, for the cases on whether a fit tells the truth about itself.

A cell is false if it is over 20% off, as in bench/fit_rivals.py, and trusted above 0.5.
"""

import importlib
import logging
import sys
from pathlib import Path

import adhex
import numpy as np

logging.getLogger("adhex").setLevel(logging.ERROR)
CONTROL = "control" in sys.argv
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}}
SIGMA = 0.45  # of healthy tissue


def cluster():
    return adhex.Cluster(nodes=1, threads=1)


def bench():
    """The module bench/fit_rivals.py, which draws random sheets."""
    sys.path.append(str(Path(__file__).resolve().parents[4] / "bench"))
    return importlib.import_module("fit_rivals")


def site(x, y, **keys):
    return {"center": [float(x), float(y), 0], "radius": 2, "amplitude": 0.9, "duration": 2} | keys


def isotropic(sigma):
    return {"sigma_l": sigma, "sigma_t": sigma}


def forward(shape, spacing, tissue, stimuli, duration, **keys):
    return adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": list(shape), "spacing": spacing},
            "time": {"duration": duration},
            "tissue": tissue,
            "beat": [{"stimulus": stimuli}],
        }
    ).replace(**keys)


def points(dice, times, spacing, count, noise):
    """Rows of x, y, z and a noisy time, at random cells."""
    cells = dice.choice(np.argwhere(np.isfinite(times)), count, replace=False)
    return np.column_stack([spacing * cells, dice.normal(times[tuple(cells.T)], noise)])


def fit_to_times(job, times, observed, guess, stimuli=None, **fit):
    beat = {"stimulus": stimuli or job.keys["beat"][0]["stimulus"], "observed": observed}
    duration = round(1.3 * np.nanmax(times) + 10)
    return job.replace(
        kind="fit", time={"duration": duration}, tissue=guess, beat=[beat], fit=FIT | fit
    )


def electrodes(across, along, height):
    """A grid above the sheet of `sheet_for_signals`."""
    return np.array(
        [[x, y, height] for x in np.linspace(1.5, 14, across) for y in np.linspace(1.5, 14, along)]
    )


def sheet_for_signals(dice, scarred, signals):
    """The forward job of a sheet of 16 mm, with signals at 1 kHz, and its conductivity."""
    x, y = 0.5 * np.indices((32, 32, 1))[:2]
    sigma = np.full(x.shape, SIGMA)
    for centre in dice.uniform(3, 12.5, (dice.integers(1, 3), 2)) if scarred else []:
        depth = dice.uniform(0.25, 0.5)
        sigma[np.hypot(x - centre[0], y - centre[1]) < dice.uniform(2, 3.3)] = SIGMA * depth
    paced = site(*dice.uniform(2, 13.5, 2).round(1))
    job = forward(
        x.shape, 0.5, isotropic(sigma), [paced], 60, signals=signals, time={"trace_interval": 1}
    )
    return job, sigma


def fit_to_signals(job, rows, guess, interval=1, **beat):
    beat |= {"stimulus": job.keys["beat"][0]["stimulus"], "observed_signals": rows}
    return job.replace(
        kind="fit", time={"trace_interval": interval}, tissue=guess, beat=[beat], fit=FIT
    )


def fit_scarred_sheet(cluster, dice, signals, noise=0.01, every=1, scarred=True, **beat):
    """Records a sheet's signals, and returns the fit to them with the truth. `noise` is a share of
    the largest value."""
    job, sigma = sheet_for_signals(dice, scarred, signals)
    rows = cluster.run(job).signals()
    rows = dice.normal(rows, noise * abs(rows).max())[:, ::every]
    return cluster.run(
        fit_to_signals(job, rows, isotropic(SIGMA * dice.uniform(0.75, 1.3)), every, **beat)
    ), sigma


def fit_layered_wall(cluster, dice, ratio, **fit):
    """Fits a map of one surface of a 3 mm slab, whose far half conducts `ratio` times as well.

    Returns the result, the true conductivity and the true times."""
    layer = np.indices((28, 28, 6))[2]
    sigma = SIGMA * np.where(layer >= 3, ratio, 1)
    job = forward(layer.shape, 0.5, isotropic(sigma), [site(*dice.uniform(2, 11, 2).round(1))], 70)
    times = cluster.run(job).activation()
    observed = np.where(layer == 0, dice.normal(times, 0.3), np.nan)
    return cluster.run(fit_to_times(job, times, observed, isotropic(0.4), **fit)), sigma, times


def fit_two_walls(cluster, dice, paced, maps_both):
    """Fits 100 points on a uniform U, whose arms are 1 mm apart and open at the grid's edge. The
    site is in the near arm.

    Returns the result and the true times."""
    x, y, _ = np.indices((48, 26, 1))
    mask, far = (x >= 38) | (y < 12) | (y >= 14), (x < 38) & (y >= 14)
    dice.normal(size=mask.shape)  # The search for these inputs also drew uneven tissue.
    job = forward(mask.shape, 0.5, isotropic(SIGMA), [paced], 150, grid={"mask": mask})
    times = cluster.run(job).activation()
    observed = points(dice, times if maps_both else np.where(far, np.nan, times), 0.5, 100, 0.5)
    return cluster.run(fit_to_times(job, times, observed, isotropic(0.4))), times


def rms(errors):
    return float(np.sqrt(np.nanmean(errors**2)))


def coverage(prediction, true):
    """The share of the true times that its interval holds, and words on it."""
    low, high = (
        np.nan_to_num(prediction[f"activation_0_{end}"], nan=1000) for end in ("low", "high")
    )
    held = np.mean((low <= true) & (true <= high))
    return held, (
        f"intervals of {np.median(high - low):.1f} ms hold {held:.0%} of the times, at an RMS "
        f"error of "
        f"{rms(prediction.activation() - true):.1f} ms"
    )


def judge(result, truth, least_trust=0.5, trust="trust", field="sigma_l"):
    """The share of all cells that are false and trusted in a fit that converged, and words on
    it."""
    ratio, trusted, verdict = (
        result[field] / truth,
        result[trust] > least_trust,
        result.info["verdict"],
    )
    wrong = trusted & (abs(ratio - 1) > 0.2)
    words = (
        f"{trusted.mean():.0%} of the cells are trusted, and "
        f"{wrong.mean():.0%} are false and trusted"
    )
    if wrong.any():
        words += (
            f", at {ratio[wrong].min():.2f} to {ratio[wrong].max():.2f} of the truth and a trust "
            f"of up to "
            f"{result[trust][wrong].max():.2f}"
        )
    return wrong.mean() * verdict.startswith("Converged"), f"{words}: {verdict[:110]!r}"


def end(name, fails, words):
    print(f"{name} {'FAILS' if fails else 'holds'}: {words}")
    sys.exit(int(fails))
