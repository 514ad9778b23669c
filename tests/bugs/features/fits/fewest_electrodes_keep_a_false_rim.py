"""30 electrodes cover 13 x 13 mm of wider, uniform tissue, and hardly any lies at its edge. If the
fit says "Converged", under 3% of the cells may be over 20% off and trusted. In the control the
tissue really ends at the grid's edges."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import electrodes, fit, main, pace, sheet


def findings(cluster):
    more = 0 if CONTROL else 20
    job = sheet((52, 52, 1), 0.25, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(4, 5)], 45)
    grid = {"shape": (52 + 2 * more, 52 + 2 * more, 1), "origin": [-more / 4, -more / 4, 0]}
    times = cluster.run(job.replace(grid=grid)).activation(0)[more:, more:][:52, :52]
    seen = electrodes(times, 0.25, 30, 0.3, 7)
    result = cluster.run(fit(job, [seen], {"sigma_l": 0.25, "sigma_t": 0.25}))
    kept = np.mean((abs(result["sigma_l"] / 0.3 - 1) > 0.2) & (result["trust"] > 0.5))
    verdict = first_words(result)
    yield kept < 0.03 or verdict != "Converged", f"{kept:.0%} is false and trusted: {verdict}"


main(findings)
