"""A uniform sheet has 200 electrodes, whose times have 1 ms of noise, and their durations 7 ms.

As in outputs.md, `scale` and `tau_close` are fitted with the default weights, and the first guess
is the truth. fitting.md says that pure noise leaves a field flat. So a fit that says "Converged"
must not have 5% of its `tau_close` over 15% off at a trust over 0.5. The control fits `tau_close`
alone.
"""

import numpy as np
from cases.bindings.kit import CONTROL
from cases.desks.kit import BEAT, SHEET, SIGMA_L, SPACING
from cases.fits.common import electrodes, main


def findings(cluster):
    truth = cluster.run(SHEET)
    bounds = {"tau_close": [50, 300]} | ({} if CONTROL else {"scale": [0.1, 2]})
    fit = {"parameters": sorted(bounds), "bounds": bounds, "iterations": 200}
    for seed in 1, 3, 5:
        beat = BEAT | {
            "observed_apd": electrodes(truth.apd(), SPACING, 200, 7, seed),
            "observed": electrodes(truth.activation(), SPACING, 200, 1, seed + 1),
        }
        found = cluster.run(SHEET | {"kind": "fit", "beat": [beat], "fit": fit})
        field, said = found["tau_close"], found.info["verdict"]
        trust = found["trust" if CONTROL else "trust_tau_close"]
        false = np.mean((abs(field / 150 - 1) > 0.15) & (trust > 0.5))
        scale = 1 if CONTROL else found["sigma_l"].min() / SIGMA_L
        seen = (
            f"150 ms is {field.min():.0f} to {field.max():.0f}, {false:.0%} is false and trusted, "
            f"and scale is down to {scale:.2f}: {said[:9]}"
        )
        yield false < 0.05 or not said.startswith("Converged"), seen


main(findings)
