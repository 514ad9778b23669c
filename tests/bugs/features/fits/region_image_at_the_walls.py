"""`fit.regions` is an image of wider voxels than the mask's, with two labels in the tissue.

With NaN outside, as the manual asks, a wall cell must take the nearest label. With 0 outside,
the wall cells must not become a region of their own. A refusal that names the regions holds too.
The control's image has labels outside the tissue as well."""

import adhex
import nibabel
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL


def ring(h, count):
    x, y, _ = h * np.indices((count, count, 1)) + (h - 20) / 2
    return (np.hypot(x, y) > 6) & (np.hypot(x, y) < 9), np.where((x > 2) & (y > 0), 2, 1)


def save(values, h, name):
    affine = np.diag([h, h, h, 1.0])
    affine[:2, 3] = (h - 20) / 2
    nibabel.Nifti1Image(values.astype("f4"), affine).to_filename(name)
    return name


def findings(cluster):
    mask, labels = ring(0.25, 80)
    sigma = np.where(labels == 2, 0.12, 0.3)
    job = sheet(
        mask.shape,
        0.25,
        {"sigma_l": sigma, "sigma_t": sigma},
        [pace(-7.5, 0), pace(0, -7.5)],
        100,
        0.04,
    )
    job = job.replace(grid={"mask": save(mask, 0.25, "mask.nii")})
    truth = cluster.run(job)
    times = [noisy(truth.activation(beat), 0.5, beat) for beat in (0, 1)]
    inside, wide = ring(1, 20)
    for outside in np.nan, 0:
        regions = save(
            wide if CONTROL else np.where(inside, wide, outside), 1, f"labels_{outside}.nii"
        )
        try:
            result = cluster.run(
                fit(job, times, {"sigma_l": 0.25, "sigma_t": 0.25}, regions=regions)
            )
        except adhex.BadInputError as error:
            yield (
                outside == 0 and "regions" in str(error),
                f"with {outside} outside: refused, {error}",
            )
            continue
        values, cells = np.unique(
            result["sigma_l"][np.isfinite(result["sigma_l"])].round(4), return_counts=True
        )
        yield (
            len(values) == 2,
            (
                f"with {outside} outside: {values.tolist()} S/m in {cells.tolist()} cells, for "
                f"0.12 and 0.3; "
                f"{len(result.info['notes'])} notes; {result.info['verdict']}"
            ),
        )


main(findings)
