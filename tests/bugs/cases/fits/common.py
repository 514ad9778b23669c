"""What the cases on fits share. They need the package adhex, NumPy, SciPy and nibabel."""

import contextlib
import csv
import logging
import sys
import tempfile
from pathlib import Path

import adhex
import numpy as np
from scipy.ndimage import map_coordinates


def pace(x, y, **keys):
    return {"center": [x, y, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5} | keys


def sheet(shape, spacing, tissue, stimuli, duration, dt=0.05):
    """A forward job with a beat for each stimulus."""
    return adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": shape, "spacing": spacing},
            "time": {"dt": dt, "steps": round(duration / dt)},
            "tissue": tissue,
            "beat": [{"stimulus": [stimulus]} for stimulus in stimuli],
        }
    )


def scored(job, recordings, kind="gradient"):
    beats = [
        beat | {"observed": seen} for beat, seen in zip(job.keys["beat"], recordings, strict=False)
    ]
    return job.replace(kind=kind, beat=beats)


def fit(job, recordings, guess, **table):
    """By default, a fit of "scale"."""
    table = {"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}} | table
    return scored(job, recordings, "fit").replace(tissue=guess, fit=table)


def noisy(times, noise, seed=0):
    return times + np.random.default_rng(seed).normal(0, noise, np.shape(times))


def electrodes(times, spacing, count, noise, seed=0):
    """Rows of x, y, z and time, at random places in a sheet."""
    random = np.random.default_rng(seed)
    places = np.column_stack(
        [random.random((count, 2)) * np.subtract(times.shape[:2], 1), np.zeros(count)]
    )
    read = map_coordinates(times, places.T, order=1) + random.normal(0, noise, count)
    return np.column_stack([spacing * places, read])


def with_table(cluster, job):
    """The result, and the rows of residuals_0.csv."""
    future, folder = cluster.submit(job), tempfile.mkdtemp(dir=".")
    future.write(folder)
    with Path(folder, "residuals_0.csv").open() as file:
        return future.result(), list(csv.DictReader(file))


def log_error(field, truth):
    return float(np.sqrt(np.nanmean(np.log(field / truth) ** 2)))


def main(findings):
    """`findings(cluster)` yields pairs of whether something holds and what was seen."""
    logging.getLogger("adhex").setLevel(logging.ERROR)
    name = Path(sys.argv[0]).stem
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.chdir(folder),
        adhex.Cluster(threads=4) as cluster,
    ):
        found = list(findings(cluster))
    held = all(holds for holds, _ in found)
    seen = "; ".join(text + (" (holds)" if holds and not held else "") for holds, text in found)
    print(f"{name} {'holds' if held else 'FAILS'}: {seen}")
    sys.exit(0 if held else 1)
