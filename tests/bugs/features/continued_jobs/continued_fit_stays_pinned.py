"""A first fit pins a site that is 2 mm off. The job is continued without `pinned`, whose default
is false, so the site must move to the true one, and the field must come right. A note or a
refusal is no fix. The control says `pinned = false`."""

import adhex
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    job = sheet((56, 56, 1), 0.25, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(5, 5)], 50)
    truth = cluster.run(job).activation(0)
    for seed in 0, 1:
        times = noisy(truth, 0.1, seed)
        free = fit(job, [times], {"sigma_l": 0.25, "sigma_t": 0.25})
        free = free.replace(beat=[{"observed": times, "stimulus": [pace(7, 5)]}])
        first = cluster.run(free.replace(fit={"pinned": True, "iterations": 4}))
        try:
            again = cluster.run(
                free.replace(fit={"continue_from": first} | ({"pinned": False} if CONTROL else {}))
            )
        except adhex.BadInputError as error:
            yield False, f"refused, {error}"
            continue
        field = again["sigma_l"] / 0.3
        center = again.sources(0)[0]["center"][:2] if again.sources(0) else (7, 5)
        miss = np.hypot(*np.subtract(center, (5, 5)))
        yield (
            miss < 0.5 and np.abs(field - 1).max() < 0.15,
            (
                f"the site ends {miss:.2f} mm off, and the field is {field.min():.2f} to "
                f"{field.max():.2f} of the truth"
            ),
        )


main(findings)
