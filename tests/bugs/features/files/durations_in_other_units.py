"""Recorded durations must get the doubt `units`, as recorded times do: for seconds in a gradient
job, and for positions in cm in a fit. The control records activation times."""

import adhex
import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet, some
from cases.fits.common import main


def findings(cluster):
    tissue, dice = sheet(61, 41, duration=400.0), np.random.default_rng(0)
    beat = {"stimulus": [pace(2, 2, 0)]}
    true = cluster.run(
        tissue.truth([beat | {"repolarisation": True}], tau_close=110 + 1.5 * tissue.place[..., 0])
    )
    key, values, bounds = (
        ("observed", true.activation(0), {"scale": [0.2, 2]})
        if CONTROL
        else ("observed_apd", true.apd(0), {"tau_close": [50, 300]})
    )
    rows = tissue.rows(some(tissue.mask, 200, dice), values, 0.5 if CONTROL else 3, dice)
    for name, job in (
        ("seconds", tissue.job("gradient", [beat | {key: rows / [1, 1, 1, 1000]}])),
        ("cm", tissue.fit([beat | {key: rows / [10, 10, 10, 1]}], bounds)),
    ):
        try:
            info = cluster.run(job).info
            yield (
                False,
                f"{name}: a loss of {info['loss']:.0f}, notes {info['notes']}, verdict "
                f"{info.get('verdict')!r}",
            )
        except adhex.BadInputError as error:
            yield '"units"' in str(error), f"{name}: {str(error)[:100]}"


main(findings)
