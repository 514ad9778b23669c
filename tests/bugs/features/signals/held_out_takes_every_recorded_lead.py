"""Of a twelve-lead ECG only I and II were recorded, and the other rows are NaN. signals.md says
that `held_out` takes no lead "if it would take all", so the fit must run with the manual's share
of 0.2. In the control the job lists only two leads."""

import adhex
import numpy as np
from cases.clinic.kit import CONTROL, ECG, pace, sheet
from cases.fits.common import main


def findings(cluster):
    tissue = sheet(41, 41, duration=80, trace_interval=1.0)
    tissue.keys["signals"] = ECG | {"leads": [["LA", "RA"], ["LL", "RA"]]} if CONTROL else ECG
    beat = {"stimulus": [pace(6, 7, 0)]}
    seen = np.array(cluster.run(tissue.truth([beat])).signals())
    seen[2:] = np.nan
    job = tissue.fit(
        [beat | {"observed_signals": seen}], {"scale": [0.2, 3]}, iterations=2, held_out=0.2
    )
    try:
        yield True, cluster.run(job).info["verdict"][:40]
    except adhex.BadInputError as error:
        yield False, f"the fit is refused: {error}"


main(findings)
