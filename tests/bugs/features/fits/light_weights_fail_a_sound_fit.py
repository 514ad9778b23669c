"""Half of a map's pixels have the weight 0.01, as for a doubtful signal, but all have the same
white noise. The field is right, and the verdict must be "Converged". The control's weight is 0."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    job = sheet((48, 48, 1), 0.3, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(3, 3)], 55, 0.07)
    seen = noisy(cluster.run(job).activation(0), 0.2)
    light = np.random.default_rng(1).random(seen.shape) < 0.5
    job = fit(job, [seen], {"sigma_l": 0.25, "sigma_t": 0.25})
    weights = np.where(light, 0 if CONTROL else 0.01, 1.0)
    result = cluster.run(job.replace(beat=[job.keys["beat"][0] | {"weights": weights}]))
    error = np.abs(result["sigma_l"] / 0.3 - 1).max()
    yield (
        error < 0.05 and first_words(result) == "Converged",
        f"the field is within {error:.1%}: {result.info['verdict']!r}",
    )


main(findings)
