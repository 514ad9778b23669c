"""20 electrograms lie at a sheet's far end. 16 more lie over a patch of short `tau_close`, but are
NaN from 40 of 400 ms on, so they have the front and no repolarisation. As in patches-4, no cell
that is off by a factor of 1.5 may have a trust over 0.85. In the control they are all NaN."""

import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet
from cases.fits.common import main


def findings(cluster):
    tissue = sheet(61, 31, duration=400, trace_interval=2.0)
    far = [[x, y, 1] for x in (21, 24, 27, 29) for y in (1, 4, 7.5, 11, 14)]
    over = [[x, y, 1] for x in (7, 9.5, 12, 14.5) for y in (4, 6.5, 9, 11.5)]
    tissue.keys["signals"] = {"positions": far + over}
    patch = tissue.within([11, 7.5, 0], 3)
    truth = np.where(patch, 80.0, 150.0)
    beat = {"stimulus": [pace(1, 7.5, 0, pinned=True)]}
    clean = cluster.run(tissue.truth([beat]).replace(model={"tau_close": truth})).signals()
    beat["observed_signals"] = np.random.default_rng(0).normal(clean, 0.01 * clean.std())
    beat["observed_signals"][len(far) :, 0 if CONTROL else 20 :] = np.nan
    result = cluster.run(tissue.fit([beat], {"tau_close": [50, 300]}))
    field, trust = result["tau_close"], result["trust"]
    wrong = np.sum((abs(np.log(field / truth)) > np.log(1.5)) & (trust > 0.85))
    seen = f"{wrong} trusted cells are wrong; a patch of 80 ms is {field[patch].mean():.0f}"
    yield wrong == 0, f"{seen}, at a trust of {trust[patch].mean():.2f}. {result.info['verdict']}"


main(findings)
