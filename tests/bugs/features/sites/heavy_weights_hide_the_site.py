"""A sound map of one beat, whose site is to be found. The weights stress a region of interest, or
one point. All times are as true as each other, and 0.2.0 finds the site to 0.1 mm.
The control has milder weights."""

import adhex
import numpy as np
from cases.fits.common import fit, log_error, main, noisy, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    shape = (64, 64, 1)
    x, y, _ = 0.25 * np.indices(shape)
    job = sheet(shape, 0.25, {"sigma_l": 0.2, "sigma_t": 0.2}, [pace(5, 6)], 60)
    times = noisy(cluster.run(job).activation(), 0.1)
    job = fit(job, [times], {"sigma_l": 0.15, "sigma_t": 0.15})
    for name, stressed, weight in (
        ("a patch at (12, 12)", np.hypot(x - 12, y - 12) < 2, 3000),
        ("a patch at (12, 6)", np.hypot(x - 12, y - 6) < 3, 1000),
        ("the half beyond x = 9", x > 9, 300),
        ("one point", (x == 12.5) & (y == 12.5), 1e6),
    ):
        weights = np.where(stressed, 30 if CONTROL else weight, 1.0)
        try:
            result = cluster.run(job.replace(beat=[{"observed": times, "weights": weights}]))
        except adhex.BadInputError as error:
            yield False, f"{name}: refused, {str(error).split(': ')[1][:40]}"
            continue
        sites = [np.round(source["center"][:2], 1).tolist() for source in result.sources()]
        error = log_error(result["sigma_l"], 0.2)
        yield (
            len(sites) == 1 and np.hypot(*np.subtract(sites[0], (5, 6))) < 0.7 and error < 0.05,
            f'{name}: sites {sites}, error {error:.3f}, "{result.info["verdict"][:22]}"',
        )


main(findings)
