"""Seeded sheets with uneven fields and uneven recordings, for fit_trust.py."""

from dataclasses import dataclass

import numpy as np
from fit_sheets import correlated, isotropic
from fit_trial import Array, Job, as_fit, paced_job, run
from scipy import ndimage

FIELDS = ("smooth", "scar", "scar-in-smooth", "uniform")
RECORDINGS = ("map", "electrodes", "window")
SIGMA = 0.5  # S/m
SPACING = 0.5  # mm


@dataclass(frozen=True)
class Planted:
    job: Job
    truth: Array  # sigma_l
    field: str
    recording: str


def true_level(random: np.random.Generator, shape: tuple[int, ...], field: str) -> Array:
    """The logarithm of the conductivity over SIGMA."""
    level = np.zeros(shape)
    if "smooth" in field:
        cells = random.uniform(1.5, 4) / SPACING
        level += random.uniform(0.08, 0.3) * correlated(random, shape, cells)
    if "scar" in field:
        x, y, _ = np.indices(shape)
        centre = np.multiply(shape[:2], random.uniform(0.4, 0.7, 2))
        radii = random.uniform(2.5, 5, 2) / SPACING
        inside = np.hypot((x - centre[0]) / radii[0], (y - centre[1]) / radii[1]) <= 1
        level += np.log(random.uniform(0.3, 0.6)) * inside
    return level


def recorded(random: np.random.Generator, times: Array, recording: str) -> Array:
    """A map, a map of a part, or rows of x, y, z and time."""
    noise, clock = random.choice([0.1, 0.2, 0.5, 1.0]), random.uniform(-30, 30)
    if recording == "electrodes":
        cells = random.random((random.integers(80, 400), 3)) * np.subtract(times.shape, 1)
        at = ndimage.map_coordinates(times, cells.T, order=1)
        return np.column_stack([cells * SPACING, at + clock + random.normal(0, noise, len(at))])
    noisy = times + clock + random.normal(0, noise, times.shape)
    if recording == "window":
        noisy[int(random.uniform(0.55, 0.8) * len(times)) :] = np.nan
        noisy[:, : int(random.uniform(0, 0.35) * times.shape[1])] = np.nan
    return noisy


def planted(seed: int) -> Planted:
    """Any twelve seeds in a row have each field with each recording."""
    random = np.random.default_rng([seed, 7])
    field, recording = FIELDS[seed % 4], RECORDINGS[seed % 3]
    shape = (int(random.integers(34, 50)), int(random.integers(34, 50)), 1)
    truth = SIGMA * np.exp(true_level(random, shape, field))
    site = np.multiply(shape, random.uniform(0.05, 0.3, 3)) * (SPACING, SPACING, 0)
    job = paced_job(truth > 0, SPACING, 150, site, 1.5)
    times = run(job | {"tissue": isotropic(truth)}).arrays["activation_0"]
    job["time"] = {"duration": float(1.4 * np.nanmax(times))}
    guess = isotropic(SIGMA * random.uniform(0.75, 1.3))
    fit = as_fit(job, guess, recorded(random, times, recording), {"scale": [0.1, 3]})
    return Planted(fit, truth, field, recording)
