"""The guess has the true dense scar, which no front enters. Each electrode has the time of the
living cells around it, and none lies nearest to a dead cell. Healthy tissue must come out within
10% of the truth, and "Converged". The control drops the few electrodes that touch a dead cell."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words, read_living
from cases.fits.common import fit, main, noisy, pace, sheet, with_table

CELLS, H = 64, 0.25


def findings(cluster):
    x, y, _ = H * np.indices((CELLS, CELLS, 1))
    scar = np.hypot(x - 9, y - 8) < 2.5
    sigma = np.where(scar, 0.0005, 0.2)
    job = sheet(scar.shape, H, {"sigma_l": sigma, "sigma_t": sigma}, [pace(2, 3)], 100)
    times = cluster.run(job).activation(0)[..., 0]
    for count, seed in (300, 1), (1500, 0):
        cells = np.random.default_rng(seed).random((count, 2)) * (CELLS - 1)
        read, share = read_living(times, cells)
        table = np.column_stack([H * cells, np.zeros(count), noisy(read, 0.1, seed)])
        table = table[np.isfinite(read) & (share > (0.9999 if CONTROL else 0))]
        guess = {"sigma_l": 0.85 * sigma, "sigma_t": 0.85 * sigma}
        result, rows = with_table(cluster, fit(job, [table], guess))
        field = (result["sigma_l"] / sigma)[~scar]
        false = np.abs(field - 1) > 0.1
        yield (
            not false.any() and first_words(result) == "Converged",
            f"{sum(row['role'] == 'unreached' for row in rows)} of {len(table)} electrodes count "
            "as "
            f"unreached; healthy tissue is {field.min():.2f} to {field.max():.2f} of the truth, "
            f"{false.mean():.1%} over 10% off, with a residual of "
            f"{result.info['beats'][0]['rms']:.2f} ms for noise of 0.1: {first_words(result)}",
        )


main(findings)
