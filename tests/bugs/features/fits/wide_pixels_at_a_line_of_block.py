"""The guess has the true line of block, 1.2 mm wide, in which three rows of cells never activate.
Each pixel of 0.7 mm has the time of the living cells around its centre, or none if the nearest cell
is dead. Healthy tissue must be within 10% of the truth, and "Converged". The control has pixels of
0.4 mm."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words, read_living, save_pixels
from cases.fits.common import fit, main, noisy, pace, sheet, with_table

CELLS, H = 56, 0.25


def findings(cluster):
    x, y, _ = H * np.indices((CELLS, CELLS, 1))
    line = (np.abs(x - 7.1) < 0.6) & (y < 9)
    sigma = np.where(line, 0.0005, 0.3)
    job = sheet(line.shape, H, {"sigma_l": sigma, "sigma_t": sigma}, [pace(2, 3)], 90)
    job = job.replace(grid={"origin": [0, 0, 0]})
    times = cluster.run(job).activation(0)[..., 0]
    width, first = (0.4, 0.1) if CONTROL else (0.7, 0.3)
    count = int(((CELLS - 1) * H - first) / width) + 1
    centres = (np.indices((count, count)) * width + first) / H
    seen = save_pixels("map.nii", noisy(read_living(times, centres.T)[0], 0.05), width, first)
    guess = {"sigma_l": 0.85 * sigma, "sigma_t": 0.85 * sigma}
    result, rows = with_table(cluster, fit(job, [seen], guess))
    field = (result["sigma_l"] / sigma)[~line]
    false = np.abs(field - 1) > 0.1
    miss = np.hypot(*np.subtract(result.sources(0)[0]["center"][:2], [2, 3]))
    yield (
        not false.any() and first_words(result) == "Converged",
        f"{sum(row['role'] == 'unreached' for row in rows)} of {len(rows)} pixels count as "
        f"unreached; healthy tissue is {field.min():.2f} to {field.max():.2f} of the truth, "
        f"{false.mean():.0%} over 10% off, and the true site has moved by {miss:.1f} mm: "
        f"{first_words(result)}",
    )


main(findings)
