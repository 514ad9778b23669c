"""One of 18 electrodes is a reference, with the weight 1e6. A fit must still use the others, as
0.2.0 did: "the ten heaviest don't count". The control gives it 1e5."""

import adhex
import numpy as np
from cases.fits.common import electrodes, fit, main, pace, sheet
from cases.readers.kit import CONTROL

NAMES = ["sigma_l", "sigma_t"]


def findings(cluster):
    job = sheet((48, 48, 1), 0.25, dict.fromkeys(NAMES, 0.3), [pace(2, 2)], 60, 0.04)
    points = electrodes(cluster.run(job).activation(0), 0.25, 18, 0.05)
    weights = np.r_[1e5 if CONTROL else 1e6, np.ones(17)]
    job = fit(job, [np.c_[points, weights]], dict.fromkeys(NAMES, 0.2), iterations=10)
    try:
        found = np.median(cluster.run(job)["sigma_l"])
    except adhex.BadInputError as error:
        yield False, f"it is refused: {str(error)[:120]}"
    else:
        yield abs(found / 0.3 - 1) < 0.05, f"a sigma_l of {found:.3f} for 0.3"


main(findings)
