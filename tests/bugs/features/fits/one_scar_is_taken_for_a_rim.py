"""A sheet of 20 x 12 mm has true walls, and one scar that touches a quarter of a long edge. The map
covers the 7 mm of its length around the scar. The field is right, so the verdict must be
"Converged", and the scar trusted. In the control the map covers the whole sheet."""

import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    shape = (80, 48, 1)
    x, y, _ = 0.25 * np.indices(shape)
    scar = np.hypot(x - 12, y) <= 2.5
    truth = np.where(scar, 0.1, 0.25)
    job = sheet(shape, 0.25, {"sigma_l": truth, "sigma_t": truth}, [pace(3, 6)], 60)
    times = cluster.run(job).activation(0)
    for seed in 0, 1:
        seen = np.where(CONTROL | (np.abs(x - 12) <= 3.5), noisy(times, 0.1, seed), np.nan)
        result = cluster.run(fit(job, [seen], {"sigma_l": 0.2, "sigma_t": 0.2}, iterations=150))
        verdict, trust = result.info["verdict"], np.median(result["trust"][scar])
        yield (
            verdict.startswith("Converged") and trust > 0.5,
            (
                f"the scar has {np.median(result['sigma_l'][scar]):.3f} S/m for 0.1, and a trust "
                f"of {trust:.2f}: {verdict[:140]!r}"
            ),
        )


main(findings)
