"""Seeded tissues with uneven fields and uneven recordings, for fit_trust.py."""

from dataclasses import dataclass

import numpy as np
from fit_sheets import correlated
from fit_trial import Array, Job, as_fit, paced_job, run
from scipy import ndimage

FIELDS = ("smooth", "scar", "scar-in-smooth", "uniform")
RECORDINGS = ("map", "electrodes", "window")
SIGMA = 0.5  # S/m


@dataclass(frozen=True)
class Tissue:
    spacing: float  # mm
    dt: float  # ms. Error bars know nothing of a model's error, so the truth has the fit's step.
    layers: int = 1  # Only the first is recorded.
    across: float = 1  # sigma_t over sigma_l
    stride: int | bool = True  # fit.coarse
    two_fields: bool = False  # Whether each conductivity is fitted, from a guess of its own.


TISSUES = {
    "sheet": Tissue(0.5, 0.07),
    "wall": Tissue(0.5, 0.07, layers=6, across=0.4),
    "fine-sheet": Tissue(0.25, 0.02, stride=2),
    "two-fields": Tissue(0.5, 0.07, across=0.5, two_fields=True),
}


@dataclass(frozen=True)
class Planted:
    job: Job
    truth: Array  # sigma_l
    across: float
    field: str
    recording: str


def true_level(random: np.random.Generator, places: Array, spacing: float, field: str) -> Array:
    """The logarithm of the conductivity over SIGMA."""
    x, y, _ = places
    level = np.zeros(x.shape)
    if "smooth" in field:
        cells = random.uniform(1.5, 4) / spacing
        level += random.uniform(0.08, 0.3) * correlated(random, x.shape, cells)
    if "scar" in field:
        centre = np.multiply([x.max(), y.max()], random.uniform(0.4, 0.7, 2))
        radii = random.uniform(2.5, 5, 2)
        inside = np.hypot((x - centre[0]) / radii[0], (y - centre[1]) / radii[1]) <= 1
        level += np.log(random.uniform(0.3, 0.6)) * inside
    if field == "patch":
        centre = np.multiply([x.max(), y.max()], random.random(2))
        level += np.log(0.5) * (np.hypot(x - centre[0], y - centre[1]) <= 2.5)
    return level


def recorded(random: np.random.Generator, times: Array, spacing: float, recording: str) -> Array:
    """A map, a map of a part, or rows of x, y, z and time."""
    noise, clock = random.choice([0.1, 0.2, 0.5, 1.0]), random.uniform(-30, 30)
    if recording == "electrodes":
        cells = random.random((random.integers(80, 400), 3)) * np.subtract(times.shape, 1)
        cells[:, 2] = 0
        at = ndimage.map_coordinates(times, cells.T, order=1)
        return np.column_stack([cells * spacing, at + clock + random.normal(0, noise, len(at))])
    noisy: Array = times + clock + random.normal(0, noise, times.shape)
    noisy[:, :, 1:] = np.nan
    if recording == "window":
        noisy[int(random.uniform(0.55, 0.8) * len(times)) :] = np.nan
        noisy[:, : int(random.uniform(0, 0.35) * times.shape[1])] = np.nan
    return noisy


def planted(seed: int, tissue: str = "sheet", field: str | None = None) -> Planted:
    """Any twelve seeds in a row have each field with each recording."""
    random = np.random.default_rng([seed, 7])
    kind, field, recording = TISSUES[tissue], field or FIELDS[seed % 4], RECORDINGS[seed % 3]
    size = random.uniform(17, 25, 2)
    places = kind.spacing * np.indices((*(size / kind.spacing).astype(int), kind.layers), float)
    truth = SIGMA * np.exp(true_level(random, places, kind.spacing, field))
    job = paced_job(truth > 0, kind.spacing, 200, (*size * random.uniform(0.05, 0.3, 2), 0), 1.5)

    def conducting(sigma: float | Array) -> Job:
        return {"sigma_l": sigma, "sigma_t": kind.across * sigma}

    job["time"]["dt"] = kind.dt
    times = run(job | {"tissue": conducting(truth)}).arrays["activation_0"]
    job["time"]["duration"] = float(1.4 * np.nanmax(times))
    guess = conducting(SIGMA * random.uniform(0.75, 1.3))
    fit = as_fit(job, guess, recorded(random, times, kind.spacing, recording), {"scale": [0.1, 3]})
    fit["fit"]["coarse"] = kind.stride
    if kind.two_fields:
        guess["sigma_t"] *= random.uniform(0.75, 1.3)
        bounds = {"sigma_l": [0.05, 1.9], "sigma_t": [0.03, 1.9]}
        fit["fit"] |= {"parameters": list(bounds), "bounds": bounds}
    return Planted(fit, truth, kind.across, field, recording)
