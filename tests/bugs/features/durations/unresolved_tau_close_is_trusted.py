"""400 durations cover a sheet, which has a patch of 6 mm with half the `tau_close`. Coupling
spreads its effect so widely that no fit resolves it, so the trust must not say that the field is
known there. The control's patch is 16 mm wide, and is found."""

import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet, some
from cases.fits.common import main


def findings(cluster):
    tissue, dice = sheet(51, 51, duration=400.0), np.random.default_rng(1)
    tau = np.where(tissue.within([14, 13, 0], 8 if CONTROL else 3), 75, 150.0)
    beat = {"stimulus": [pace(2, 2, 0, pinned=True)]}
    true = cluster.run(tissue.truth([beat | {"repolarisation": True}], tau_close=tau))
    beat["observed_apd"] = tissue.rows(some(tissue.mask, 400, dice), true.apd(0), 3, dice)
    fit = cluster.run(tissue.fit([beat], {"tau_close": [50, 300]}))
    core = tissue.within([14, 13, 0], 2)
    found, trust = np.median(fit["tau_close"][core]), np.median(fit["trust"][core])
    yield (
        trust > 0.5 if abs(np.log(found / 75)) < 0.25 else trust < 0.8,
        f"a tau_close of 75 ms is fitted as {found:.0f} with a trust of {trust:.3f}: "
        f"{fit.info['verdict']!r}",
    )


main(findings)
