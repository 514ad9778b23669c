"""Cases of fit_truth.py on real geometry and real recordings, which are not in this repository."""

from pathlib import Path

import nibabel
import numpy as np
from fit_trial import (
    SCAR,
    Array,
    Job,
    Mask,
    Run,
    Scores,
    Trial,
    as_fit,
    paced_job,
    rms,
    run,
    score_field,
)
from scipy import interpolate, ndimage, spatial


def simulated(mask: Mask) -> Mask:
    """The cells that are corners of whole elements."""
    return np.asarray(ndimage.binary_opening(mask, np.ones(np.minimum(mask.shape, 2), bool)))


def outer_cells(tissue: Mask) -> Array:
    """Those at the surface that lie within 2 cells of the tissue's convex hull."""
    surface = np.argwhere(tissue & ~ndimage.binary_erosion(tissue))
    faces = spatial.ConvexHull(surface).equations
    depth = np.array([-(faces[:, :3] @ cell + faces[:, 3]).max() for cell in surface])
    return np.asarray(surface[depth < 2], float)


def spread_evenly(points: Array, count: int, random: np.random.Generator) -> Array:
    chosen, distance = [points[random.integers(len(points))]], np.full(len(points), np.inf)
    while len(chosen) < count:
        distance = np.minimum(distance, np.linalg.norm(points - chosen[-1], axis=1))
        chosen.append(points[distance.argmax()])
    return np.array(chosen)


def ventricles(folder: Path, seed: int, scarred: bool, late: int = 0) -> Trial:
    """At 1 mm: 250 outer electrodes, 1 ms of noise, a guess 30% low, and perhaps a scar of 12 mm
    radius that is centred on the outer surface."""
    random = np.random.default_rng(seed)
    image = nibabel.Nifti1Image.from_filename(folder / "mask_1.0mm.nii.gz")
    fibres = nibabel.Nifti1Image.from_filename(folder / "fibres_rulebased_1.0mm.nii.gz")
    tissue = simulated(image.get_fdata() > 0)
    outer = outer_cells(tissue)
    places, centre = spread_evenly(outer, 250, random), outer[random.integers(len(outer))]
    distance = np.linalg.norm(np.moveaxis(np.indices(tissue.shape), 0, -1) - centre, axis=-1)
    truth = np.where(scarred & (distance < 12), SCAR, 1)
    job = paced_job(tissue, 1, 520, np.subtract((-44, -6, -50), image.affine[:3, 3]), 3)

    def scaled(factor: float | Array) -> Job:
        directions = fibres.get_fdata()[:, :, :, 0]
        return {"sigma_l": 0.6 * factor, "sigma_t": 0.2 * factor, "fibres": directions}

    times = run(job | {"tissue": scaled(truth)}).arrays["activation_0"][tuple(places.astype(int).T)]
    times += random.normal(-50, 1, len(times))
    times[random.choice(len(times), late, replace=False)] += 20

    def judge(fit: Run) -> Scores:
        fitted = fit.arrays["sigma_l"][tissue] / 0.6
        return score_field(fitted, truth[tissue])

    return Trial(as_fit(job, scaled(0.7), np.column_stack([places, times])), judge)


def with_patches_held_out(job: Job, rows: Array, width: float, seed: int) -> Trial:
    """A fifth of the patches is kept from the fit, and from SciPy's RBF interpolation alike."""
    patch = np.unique(np.floor(rows[:, :3] / width + 1e-9), axis=0, return_inverse=True)[1]
    out = (np.random.default_rng(seed).random(patch.max() + 1) < 0.2)[patch]
    places, times = rows[:, :3][:, np.ptp(rows[:, :3], axis=0) > 0], rows[:, 3]
    rbf = interpolate.RBFInterpolator(places[~out], times[~out], 150, 1e-3, "linear")

    def judge(fit: Run) -> Scores:
        found = fit.arrays["activation_0"]
        nearest = ndimage.distance_transform_edt(np.isnan(found), None, False, True)
        cells = rows[out, :3].T / job["grid"]["spacing"]
        predicted = ndimage.map_coordinates(found[tuple(nearest)], cells, order=1, mode="nearest")
        offset = fit.summary["beats"][0]["offset"]
        return {
            "held_out": rms(predicted + offset - times[out]),
            "rbf": rms(rbf(places[out]) - times[out]),
        }

    return Trial(job | {"beat": [job["beat"][0] | {"observed": rows[~out]}]}, judge)


def atrium(file: Path, seed: int) -> Trial:
    """A wall of 2 mm round the map's vertices, paced at the earliest. Patches of 10 mm."""
    table = np.genfromtxt(file, delimiter=",", skip_header=1)
    table[:, :3] -= np.floor(table[:, :3].min(0)) - 4
    shape = np.ceil(table[:, :3].max(0)).astype(int) + 5
    cells = np.indices(shape).reshape(3, -1).T
    distance = spatial.KDTree(table[:, :3]).query(cells, distance_upper_bound=2)[0]
    parts = ndimage.label(np.isfinite(distance).reshape(shape))[0]
    wall, rows = parts == np.bincount(parts[parts > 0]).argmax(), table[np.isfinite(table[:, 3])]
    job = paced_job(wall, 1, 220, rows[rows[:, 3].argmin(), :3], 3)
    job = as_fit(job, {"sigma_l": 0.8, "sigma_t": 0.8}, rows, {"scale": [0.125, 6.25]})
    return with_patches_held_out(job, rows, 10, seed)


def optical(file: Path, seed: int) -> Trial:
    """Both conductivities are fitted. Patches of 4 x 4 pixels."""
    pixel, times = 0.21875, np.genfromtxt(file, delimiter=",")[:, :, None]
    rows = np.column_stack([np.argwhere(np.isfinite(times)) * pixel, times[np.isfinite(times)]])
    job = paced_job(np.ones(times.shape, bool), pixel, 30, (5.9, 0.22, 0), 0.8)
    bounds = {"sigma_l": [0.02, 2], "sigma_t": [0.02, 2]}
    job = as_fit(job, {"sigma_l": 0.5, "sigma_t": 0.5}, rows, bounds)
    return with_patches_held_out(job, rows, 4 * pixel, seed)
