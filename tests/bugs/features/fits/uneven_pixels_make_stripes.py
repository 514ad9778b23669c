"""Uniform tissue on cells of 0.25 mm is seen by a camera whose pixels are no whole number of cells
wide. Each pixel has the true time at its centre, with 0.05 ms of noise. The field must be within
10% of the truth, and "Converged". The control gives the same points as electrodes."""

import nibabel
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL
from scipy.ndimage import map_coordinates


def findings(cluster):
    cells, h = 56, 0.25
    job = sheet((cells, cells, 1), h, {"sigma_l": 0.2, "sigma_t": 0.2}, [pace(4, 5)], 60)
    job = job.replace(grid={"origin": [0, 0, 0]})
    times = cluster.run(job).activation(0)
    for width in 0.26, 0.4, 0.52:
        count, first = int(np.ceil(cells * h / width)), (width - h) / 2
        places = np.indices((count, count, 1)) * width + first
        places[2] = 0
        seen = noisy(map_coordinates(times, places / h, order=1, mode="nearest"), 0.05)
        seen[(places > (cells - 1) * h).any(0)] = np.nan
        affine = np.diag([width, width, 1, 1])
        affine[:2, 3] = first
        image = nibabel.Nifti1Image(seen, affine)
        image.header.set_xyzt_units("mm")
        nibabel.save(image, f"{width}.nii")
        rows = np.column_stack([places.reshape(3, -1).T, seen.ravel()])
        recording = rows[np.isfinite(rows[:, 3])] if CONTROL else f"{width}.nii"
        result = cluster.run(fit(job, [recording], {"sigma_l": 0.17, "sigma_t": 0.17}))
        field, verdict = result["sigma_l"] / 0.2, result.info["verdict"]
        false = np.mean(np.abs(field - 1) > 0.1)
        yield (
            false == 0 and verdict.startswith("Converged"),
            (
                f"pixels of {width} mm give {field.min():.2f} to {field.max():.2f} of the truth, "
                f"{false:.0%} over 10% off, rms {result.info['beats'][0]['rms']:.3f}, "
                f"{verdict.split(':')[0]}"
            ),
        )


main(findings)
