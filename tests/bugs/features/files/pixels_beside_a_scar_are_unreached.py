"""The guess has a dense scar that no front enters, and a camera has no time there. Each other
pixel has the time at its centre, from the cells around it that activate. The field must be within
10% of the truth, and "Converged", as in 0.2.0. The control cuts the scar out with a mask."""

import nibabel
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL
from scipy.ndimage import map_coordinates

CELLS, H = 48, 0.25


def camera(times, width, first):
    count = int(CELLS * H / width) + 2
    places = (np.indices((count, count)) * width + first) / H
    active = np.isfinite(times).astype(float)
    sums, shares = (map_coordinates(one, places, order=1) for one in (np.nan_to_num(times), active))
    seen = sums / np.where(map_coordinates(active, places, order=0) > 0, shares, np.nan)
    affine = np.diag([width, width, 1, 1])
    affine[:2, 3] = first
    nibabel.save(nibabel.Nifti1Image(noisy(seen, 0.05)[..., None], affine), f"{width}.nii")
    return f"{width}.nii"


def findings(cluster):
    for radius in 2, 0.6:  # The small one leaves no more cells blank than dead pixels do.
        yield from beside_a_scar(cluster, radius)


def beside_a_scar(cluster, radius):
    x, y, _ = H * np.indices((CELLS, CELLS, 1))
    scar = np.hypot(x - 7, y - 6) < radius
    sigma = np.where(scar, 0.0005, 0.2)
    job = sheet(scar.shape, H, {"sigma_l": sigma, "sigma_t": sigma}, [pace(2, 3)], 70)
    grid = {"origin": [0, 0, 0]} | ({"mask": ~scar} if CONTROL else {})
    job = job.replace(grid=grid, accept=["all"])
    times = cluster.run(job).activation(0)[..., 0]
    guess = {"sigma_l": 0.85 * sigma, "sigma_t": 0.85 * sigma}
    for width, first in (0.25, 0.01), (0.1, 0.02):
        recording = camera(times, width, first)
        result = cluster.run(fit(job, [recording], guess, bounds={"scale": [0.0001, 2]}))
        field, verdict = (result["sigma_l"] / sigma)[~scar], result.info["verdict"]
        false = np.abs(field - 1) > 0.1
        trusted = np.mean(false & (result["trust"][~scar] > 0.5))
        yield (
            not false.any() and verdict.startswith("Converged"),
            (
                f"pixels of {width} mm give {field.min():.2f} to {field.max():.2f} of the truth, "
                f"{trusted:.1%} over 10% off and trusted, {verdict.split(':')[0]}"
            ),
        )


main(findings)
