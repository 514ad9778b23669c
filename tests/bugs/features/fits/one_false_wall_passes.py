"""Uniform tissue goes on beyond one edge of 200 to 400 electrodes, and 16 regions are fitted.

The recorded fronts don't speed up before that wall, so the check of rims must fail. If the fit says
"Converged", under 3% of the cells may be over 20% off and trusted. In the control the tissue ends.
"""

import numpy as np
from cases.bindings.kit import CONTROL
from cases.fits.common import electrodes, fit, main, pace, sheet


def findings(cluster):
    job = sheet((52, 52, 1), 0.25, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(4, 5)], 45)
    guess = {"sigma_l": 0.25, "sigma_t": 0.25}
    x, y, _ = np.indices((52, 52, 1))
    for shape, count, noise, seed in (
        ((72, 52, 1), 300, 0.1, 1),
        ((72, 52, 1), 200, 0.2, 2),
        ((52, 72, 1), 200, 0.2, 0),
        ((52, 72, 1), 400, 0.2, 0),
    ):
        truth = job if CONTROL else job.replace(grid={"shape": shape})
        seen = electrodes(cluster.run(truth).activation()[:52, :52], 0.25, count, noise, seed)
        result = cluster.run(fit(job, [seen], guess, regions=4.0 * (x // 13) + y // 13))
        field, trust, said = result["sigma_l"] / 0.3, result["trust"], result.info["verdict"]
        kept = np.mean((abs(field - 1) > 0.2) & (trust > 0.5))
        text = (
            f"{kept:.0%} is false and trusted, down to {field.min():.2f} of the truth at a trust "
            f"of {trust.flat[field.argmin()]:.2f}: {said.split(':')[0]}"
        )
        yield kept < 0.03 or not said.startswith("Converged"), text


main(findings)
