"""A map whose pixels are wider than the cells, of uniform tissue, with 0.05 ms of noise.

The field must stay uniform, as it does when the same numbers are given as electrodes, and `rms`
must be that of the residual table.
"""

import nibabel
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet, with_table


def findings(cluster):
    n, h, wide = 64, 0.25, 8
    tissue = {"sigma_l": 0.3, "sigma_t": 0.12}
    job = sheet((n, n, 1), h, tissue, [pace(1, 1), pace(15, 1)], 90)
    truth = cluster.run(job)
    images, tables = [], []
    for beat in 0, 1:
        pixels = noisy(
            truth.activation(beat).reshape(n // wide, wide, n // wide, wide, 1).mean((1, 3)),
            0.05,
            beat,
        )
        affine = np.diag([h * wide, h * wide, h, 1])
        affine[:2, 3] = h * (wide - 1) / 2
        images.append(f"camera_{beat}.nii")
        nibabel.save(nibabel.Nifti1Image(pixels, affine), images[-1])
        centres = np.indices(pixels.shape).reshape(3, -1).T @ affine[:3, :3] + affine[:3, 3]
        tables.append(np.column_stack([centres, pixels.ravel()]))
    for what, recordings in ("control, as electrodes", tables), ("as an image", images):
        share = (
            cluster.run(fit(job, recordings, tissue, noise=0.05, iterations=30))["sigma_l"] / 0.3
        )
        low, high = np.percentile(share, [1, 99])
        yield (
            low > 0.85 and high < 1.15,
            f"{what}: 98% of the cells are {low:.2f} to {high:.2f} of the truth",
        )
    found, rows = with_table(cluster, fit(job, images, tissue, iterations=10))
    residuals, weights = np.array(
        [[row["residual"], row["weight"]] for row in rows if row["role"] == "fitted"], float
    ).T
    table, stated = (
        np.sqrt(np.average(residuals**2, weights=weights)),
        found.info["beats"][0]["rms"],
    )
    yield (
        abs(stated / table - 1) < 0.1,
        f"rms is {stated:.3f} ms in result.json and {table:.3f} ms in the table",
    )


main(findings)
