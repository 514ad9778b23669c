"""20 electrograms lie at a sheet's far end. 16 more lie over a scar, but are NaN from 3 ms on, long
before the front comes. No cell that is off by a factor of 1.5 may have a trust over 0.85. In the
control their first three samples are NaN too."""

import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet
from cases.fits.common import main


def findings(cluster):
    tissue = sheet(61, 31, duration=80, trace_interval=1.0)
    far = [[x, y, 1] for x in (21, 24, 27, 29) for y in (1, 4, 7.5, 11, 14)]
    over = [[x, y, 1] for x in (7, 9.5, 12, 14.5) for y in (4, 6.5, 9, 11.5)]
    tissue.keys["signals"] = {"positions": far + over}
    scar = tissue.within([11, 7.5, 0], 3)
    truth = np.where(scar, 0.4, 1.0)
    beat = {"stimulus": [pace(1, 7.5, 0, pinned=True)]}
    clean = cluster.run(tissue.truth([beat], truth)).signals()
    beat["observed_signals"] = np.random.default_rng(0).normal(clean, 0.05 * clean.std())
    beat["observed_signals"][len(far) :, 0 if CONTROL else 3 :] = np.nan
    result = cluster.run(tissue.fit([beat], {"scale": [0.2, 2]}, iterations=100))
    scale, trust = tissue.scale_of(result), result["trust"]
    wrong = np.sum((abs(np.log(scale / truth)) > np.log(1.5)) & (trust > 0.85))
    seen = f"{wrong} trusted cells are wrong; a scar of 0.4 is {scale[scar].mean():.2f}"
    yield wrong == 0, f"{seen}, at a trust of {trust[scar].mean():.2f}. {result.info['verdict']}"


main(findings)
