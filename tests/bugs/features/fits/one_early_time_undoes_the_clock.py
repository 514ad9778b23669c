"""150 electrodes on uniform tissue have time stamps in ms since 1970, but one or two lack the
stamp. They are set aside, so the weight must be that of the same table with a clock of 0 whose bad
rows are as far off. In the control the bad rows are late instead of early."""

import numpy as np
from cases.fits.common import electrodes, fit, main, pace, sheet
from cases.lab.common import CONTROL

STAMP = 1.7e12


def findings(cluster):
    job = sheet((52, 52, 1), 0.25, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(4, 5)], 60)
    table = electrodes(cluster.run(job).activation(0), 0.25, 150, 0.3)
    guess = {"sigma_l": 0.25, "sigma_t": 0.25}
    for rows in [7], [7, 20]:
        plain = table.copy()
        plain[rows, 3] += STAMP if CONTROL else -STAMP
        stamped = plain + STAMP * np.array([0, 0, 0, 1])
        right, found = (cluster.run(fit(job, [seen], guess)) for seen in (plain, stamped))
        weights = [result.info["history"][-1]["weight"] for result in (found, right)]
        field = found["sigma_l"] / 0.3
        yield (
            abs(weights[0] / weights[1] - 1) < 0.05,
            (
                f"with {len(rows)} bad, the weight is {weights[0]:.3g} for {weights[1]:.3g}, and "
                f"the field {field.min():.2f} to {field.max():.2f} of the truth"
            ),
        )


main(findings)
