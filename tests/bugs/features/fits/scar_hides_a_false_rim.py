"""30 electrodes cover 13 x 13 mm of wider tissue with a scar. If the fit says "Converged", under 3%
of the cells that are 2 mm or more from the scar may be over 20% off and trusted. In the control the
tissue really ends at the grid's edges."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import electrodes, fit, main, pace, sheet

FROM_SCAR = np.hypot(*(np.indices((52, 52, 1))[:2].T / 4 - [9, 4]).T) - 2.2


def findings(cluster):
    more = 0 if CONTROL else 20
    sigma = np.pad(np.where(FROM_SCAR < 0, 0.12, 0.3), [(more, more), (more, more), (0, 0)], "edge")
    job = sheet((52, 52, 1), 0.25, {"sigma_l": sigma, "sigma_t": sigma}, [pace(4, 7)], 50)
    grid = {"shape": sigma.shape, "origin": [-more / 4, -more / 4, 0]}
    times = cluster.run(job.replace(grid=grid)).activation(0)[more:, more:][:52, :52]
    for seed in 0, 3, 12, 14:
        seen = electrodes(times, 0.25, 30, 0.3, seed)
        result = cluster.run(fit(job, [seen], {"sigma_l": 0.25, "sigma_t": 0.25}))
        false = (abs(result["sigma_l"] / 0.3 - 1) > 0.2) & (FROM_SCAR > 2)
        kept, verdict = np.mean(false & (result["trust"] > 0.5)), first_words(result)
        yield kept < 0.03 or verdict != "Converged", f"{kept:.0%} is false and trusted: {verdict}"


main(findings)
