"""Seeded sheets and slabs with a known field, for fit_truth.py."""

from dataclasses import dataclass, replace

import numpy as np
from fit_trial import SCAR, Array, Job, Run, Scores, Trial, as_fit, paced_job, run, score_field
from scipy import ndimage


@dataclass(frozen=True)
class Sheet:
    seed: int
    shape: tuple[int, int, int] = (61, 61, 1)
    spacing: float = 0.5  # mm
    sigma: float = 0.4  # S/m, of healthy tissue
    site: tuple[float, ...] = (8, 8, 0)
    scar: tuple[float, ...] = ()  # x, y and radius of a cylinder
    smooth: bool = False  # Whether the truth is a smooth random field instead.
    noise: float = 0.2  # ms
    every: int = 1  # Above 1: electrodes on the face z = 0, this many cells apart.
    late: float = 0  # The share of the recorded times that are annotated 20 ms late.
    clumps: int = 0  # Squares of 3 x 3 recorded times that are all 20 ms late.
    clock: float = 0  # ms
    guess: float = 1  # The first guess over the truth.
    # What the fit's own model does not have:
    finer: int = 1  # The truth is computed on a grid that is this much finer.
    model: Job | None = None  # The truth's [model].
    noise_length: float = 0  # mm over which the noise is correlated
    site_error: float = 0  # mm from the true site to the one that the fit is told
    told: bool = True  # Whether the fit is given any site.
    later_sites: tuple[tuple[float, float, float], ...] = ()  # x, y and start of each
    window: tuple[int, int] = (0, 0)  # The fit sees only the cells from this one on.


def varied(seed: int) -> Sheet:
    """Everything is drawn anew. Odd seeds have a scar."""
    random = np.random.default_rng(seed)
    spacing, size = float(random.choice([0.3, 0.4, 0.5, 0.75])), random.uniform(24, 42, 2)
    every = int(random.choice([1, 2, 3, 4] if seed % 2 else [1, 2, 4, 6, 8]))
    return Sheet(
        seed,
        (int(size[0] / spacing), int(size[1] / spacing), int(random.choice([1, 1, 1, 5]))),
        spacing,
        site=(*(size * random.uniform(0.05, 0.3, 2)), 0),
        scar=(*(size * random.uniform(0.55, 0.7, 2)), random.uniform(3.5, 6)) if seed % 2 else (),
        every=every,
        late=0 if every == 1 else random.uniform(0, 0.04),
        noise=float(random.choice([0.05, 0.2, 0.5, 1.0])),
        clock=random.uniform(-30, 30),
        guess=random.uniform(0.6, 1.5),
        sigma=random.uniform(0.35, 0.7),
    )


def flat(seed: int) -> Sheet:
    """As varied(), but one cell thick and at most 0.5 mm apart."""
    sheet = varied(seed)
    spacing = min(sheet.spacing, 0.5)
    x, y = (int(cells * sheet.spacing / spacing) for cells in sheet.shape[:2])
    return replace(sheet, shape=(x, y, 1), spacing=spacing)


def with_several_sites(seed: int) -> Sheet:
    """Two or three, far apart and up to 8 ms late. None is told."""
    sheet, random = flat(seed), np.random.default_rng([seed, 2])
    corners = np.array([[0.75, 0.15], [0.15, 0.8]])[: random.integers(1, 3)]
    places = (corners + random.uniform(0, 0.1, corners.shape)) * sheet.shape[:2] * sheet.spacing
    later = tuple((x, y, random.uniform(0, 8)) for x, y in places)
    return replace(sheet, told=False, later_sites=later, every=min(sheet.every, 4))


def seen_in_part(seed: int) -> Sheet:
    """The site lies 2 to 6 mm beyond one edge of the recording, or two. It is not told."""
    sheet, random = flat(seed), np.random.default_rng([seed, 3])
    beyond = np.add(sheet.site[:2], random.uniform(2, 6, 2)) * (1, random.integers(2))
    x, y = (
        int(cells)
        for cells in np.minimum(beyond / sheet.spacing, np.multiply(sheet.shape[:2], 0.4))
    )
    return replace(sheet, told=False, window=(x, y), every=min(sheet.every, 4))


def correlated(random: np.random.Generator, shape: tuple[int, ...], cells: float) -> Array:
    """Noise with a deviation of 1, smoothed over so many cells."""
    noise: Array = ndimage.gaussian_filter(random.normal(size=shape), cells, mode="wrap")
    return (noise - float(noise.mean())) / float(noise.std())


def true_factor(sheet: Sheet, finer: int) -> Array:
    shape = tuple((cells - 1) * finer + 1 for cells in sheet.shape)
    if sheet.smooth:
        return np.exp(0.25 * correlated(np.random.default_rng(sheet.seed), shape, 6))
    if not sheet.scar:
        return np.ones(shape)
    x, y, _ = np.indices(shape) * sheet.spacing / finer
    return np.where(np.hypot(x - sheet.scar[0], y - sheet.scar[1]) <= sheet.scar[2], SCAR, 1)


def isotropic(sigma: float | Array) -> Job:
    return {"sigma_l": sigma, "sigma_t": sigma}


def true_times(sheet: Sheet) -> Array:
    factor = true_factor(sheet, sheet.finer)
    job = paced_job(factor > 0, sheet.spacing / sheet.finer, 200, sheet.site, 1.5)
    job |= {"tissue": isotropic(sheet.sigma * factor), "model": sheet.model or {}}
    stimuli = job["beat"][0]["stimulus"]
    stimuli += [stimuli[0] | {"center": [x, y, 0], "start": at} for x, y, at in sheet.later_sites]
    return run(job).arrays["activation_0"][:: sheet.finer, :: sheet.finer, :: sheet.finer]


def recording(sheet: Sheet, times: Array) -> Array:
    """A map, or rows of x, y, z and time."""
    random = np.random.default_rng([sheet.seed, 1])
    noise = correlated(random, times.shape, sheet.noise_length / sheet.spacing)
    late = random.random(times.shape) < sheet.late
    width = 3 * sheet.every
    for x, y in random.integers(np.subtract(times.shape[:2], width), size=(sheet.clumps, 2)):
        late[x : x + width, y : y + width] = True
    times = times + sheet.clock + sheet.noise * noise + 20 * late
    if sheet.every == 1:
        return times
    i, j = np.indices(times.shape[:2])[:, :: sheet.every, :: sheet.every].reshape(2, -1)
    return np.column_stack([i * sheet.spacing, j * sheet.spacing, 0 * i, times[i, j, 0]])


def score_sites(sheet: Sheet, fit: Run) -> Scores:
    """`site_error` is the farthest that a true site is from a fitted one, in mm."""
    found = [source["center"][:2] for source in fit.summary["beats"][0].get("sources", [])]
    if not found:
        return {}
    true = np.array([site[:2] for site in (sheet.site, *sheet.later_sites)])
    true = true - np.multiply(sheet.window, sheet.spacing)
    error = np.linalg.norm(true[:, None] - found, axis=2).min(1).max()
    return {"site_error": error, "extra_sites": len(found) - len(true)}


def sheet_trial(sheet: Sheet) -> Trial:
    seen = np.s_[sheet.window[0] :, sheet.window[1] :]
    truth, times = true_factor(sheet, 1)[seen], true_times(sheet)[seen]
    site = np.add(sheet.site, (sheet.site_error, 0, 0))
    job = paced_job(truth > 0, sheet.spacing, float(1.3 * np.nanmax(times)), site, 1.5)
    if not sheet.told:
        job["beat"] = [{}]

    def judge(fit: Run) -> Scores:
        """Another grid or cell has another speed, so there the healthy level is not judged."""
        fitted = fit.arrays["sigma_l"] / sheet.sigma
        if sheet.finer == 1 and sheet.model is None:
            return score_field(fitted, truth) | score_sites(sheet, fit)
        level = float(np.median(fitted[truth == 1]))
        return score_field(fitted / level, truth) | {"level": level}

    return Trial(as_fit(job, isotropic(sheet.sigma * sheet.guess), recording(sheet, times)), judge)
