"""The case of desks-1, with the `repolarisation_weight` that outputs.md advises.

The sheet conducts alike everywhere. The activation times have twice the noise of the durations,
so that weight is 4. No slow tissue may be trusted. The control leaves the weight at its default.
"""

import numpy as np
from cases.bindings.kit import CONTROL
from cases.desks.kit import BEAT, SHEET, SIGMA_L, disc
from cases.fits.common import main

BOUNDS = {"scale": [0.1, 2], "tau_close": [50, 300]}
FIT = SHEET | {"kind": "fit", "fit": {"parameters": list(BOUNDS), "bounds": BOUNDS}}


def findings(cluster):
    truth = cluster.run(SHEET | {"model": {"tau_close": np.where(disc(3), 120.0, 150.0)}})
    for seed in range(3):
        dice = np.random.default_rng(seed)
        recorded = {
            "observed_apd": dice.normal(truth.apd(), 2),
            "observed": dice.normal(truth.activation(), 4),
        } | ({} if CONTROL else {"repolarisation_weight": 4})
        found = cluster.run(FIT | {"beat": [BEAT | recorded]})
        scale, said = found["sigma_l"] / SIGMA_L, found.info["verdict"].split(":")[0][:40]
        false = np.mean((abs(scale - 1) > 0.2) & (found["trust"] > 0.5))
        yield false < 0.02, f"{false:.0%} is false and trusted, down to {scale.min():.2f}: {said}"


main(findings)
