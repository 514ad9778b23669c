"""With under 20 points and no `fit.noise` the check "enough points" fails, so the verdict must
not say "Converged". The control gives `noise`, and then the check does not apply."""

import numpy as np
from cases.fits.common import electrodes, fit, main, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    shape, h, guess = (48, 48, 1), 0.25, {"sigma_l": 0.3, "sigma_t": 0.12}
    job = sheet(shape, h, guess, [pace(1, 1)], 70)
    times = cluster.run(job).activation(0)
    for count, seed, table in (
        (1, 2, {}),
        (2, 0, {}),
        (4, 1, {"regulariser": "smoothness", "iterations": 400}),
    ):
        rows = electrodes(times, h, 40, 1.0, seed)
        rows = rows[np.hypot(rows[:, 0] - 1, rows[:, 1] - 1) > 3][:count]
        table |= {"noise": 1.0} if CONTROL else {}
        beat = {"electrodes": rows, "stimulus": [pace(1, 1)]}
        result = cluster.run(fit(job, [None], guess, **table).replace(beat=[beat]))
        verdict, field = result.info["verdict"], result["sigma_l"] / 0.3
        yield (
            CONTROL or not verdict.startswith("Converged"),
            (
                f"{count} electrodes with 1 ms of noise: {field.min():.2f} to {field.max():.2f} "
                f"of the truth, {verdict!r}"
            ),
        )


main(findings)
