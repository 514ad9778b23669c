"""A recording's clock is fitted, so adding a time stamp to every time must not change the
objective."""

import adhex
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    shape, h = (48, 40, 1), 0.25
    x, y, _ = h * np.indices(shape)
    scale = np.where(np.hypot(x - 7, y - 5) < 2, 0.4, 1)
    job = sheet(shape, h, {"sigma_l": 0.3 * scale, "sigma_t": 0.12 * scale}, [pace(2, 2)], 70)
    times = noisy(cluster.run(job).activation(), 0.1)
    weights = []
    for clock in 0, 1.7e12:
        try:
            found = cluster.run(
                fit(job, [times + clock], {"sigma_l": 0.3, "sigma_t": 0.12}, iterations=25)
            )
        except adhex.BadInputError as error:
            yield False, f"refused, {error}"
            continue
        depth, weight = (
            np.median(found["sigma_l"][scale < 1]) / 0.3,
            found.info["history"][-1]["weight"],
        )
        weights.append(weight)
        yield (
            depth < 0.5 and abs(weight / weights[0] - 1) < 0.1,
            f"clock {clock:g} ms: the scar reads {depth:.2f} (true 0.4), weight {weight:.3g}",
        )


main(findings)
