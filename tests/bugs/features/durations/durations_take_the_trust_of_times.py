"""400 times cover a sheet, and a fit of v_gate finds it to a few percent. Its lower bound is 0.
30 correct durations more must not take away the trust that the times gave. In the control the lower
bound is 0.05."""

import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet, some
from cases.fits.common import log_error, main


def findings(cluster):
    dice = np.random.default_rng(0)
    tissue = sheet(51, 31, duration=170, dt=0.08)
    tissue.keys["model"] = {"tau_close": 40}
    x = tissue.place[..., 0]
    beat = {"stimulus": [pace(1, 7.5, 0, pinned=True)]}
    truth = cluster.run(tissue.truth([beat | {"repolarisation": True}]))
    beat["observed"] = tissue.rows(some(x > 3, 400, dice), truth.activation(), 0.2, dice)
    durations = {"observed_apd": tissue.rows(some(x > 17, 30, dice), truth.apd(), 1, dice)}
    bounds = {"v_gate": [0.05 if CONTROL else 0, 0.3]}
    fits = [cluster.run(tissue.fit([beat | more], bounds)) for more in ({}, durations)]
    before, after = (np.mean(fit["trust"] > 0.5) for fit in fits)
    error = log_error(fits[1]["v_gate"], 0.13)
    yield after > 0.8 * before, f"{before:.0%} is trusted, then {after:.0%}; {error:.1%} off"


main(findings)
