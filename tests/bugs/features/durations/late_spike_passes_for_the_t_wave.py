"""The case of dials-1, in a strand that takes 240 ms to activate.

The truth of `tau_close` is 220 ms, so the strand repolarises from 394 ms on. Six electrograms are
NaN from 380 ms on, and the offset of the repolarisation times is "fit". By outputs.md, waveforms
that end before repolarisation or lack the fitted T wave fail the verdict. So the guess of 150 ms
must not come back trusted and "Converged". The control has no electrode at the strand's far end,
whose spike lies in the span in which the T wave is sought.
"""

import numpy as np
from cases.bindings.kit import CONTROL, sphere
from cases.fits.common import main

PLACES = [8, 18, 28, 34, 45, 40 if CONTROL else 56]
BEAT = {"stimulus": [sphere(1, 1, pinned=True)]}
STRAND = {
    "kind": "forward",
    "grid": {"shape": [200, 4, 1], "spacing": 0.3},
    "time": {"duration": 750, "trace_interval": 1},
    "tissue": {"sigma_l": 0.1, "sigma_t": 0.1},
    "signals": {"positions": [[x, 1, 1] for x in PLACES]},
    "beat": [BEAT | {"repolarisation": True}],
}


def findings(cluster):
    truth = cluster.run(STRAND | {"model": {"tau_close": 220}})
    fit = {"parameters": ["tau_close"], "bounds": {"tau_close": [40, 300]}}
    for seed in range(3):
        dice = np.random.default_rng(seed)
        signals = dice.normal(truth.signals(), 0.05 * abs(truth.signals()).max())
        signals[:, 380:] = np.nan
        beat = BEAT | {
            "observed_repolarisation": dice.normal(truth.repolarisation() + 30, 2),
            "observed_signals": signals,
            "offset": "fit",
        }
        found = cluster.run(STRAND | {"kind": "fit", "beat": [beat], "fit": fit})
        value, trust = np.median(found["tau_close"]), np.median(found["trust"])
        said = found.info["verdict"].split(":")[0]
        is_false = trust > 0.5 and abs(value - 220) > 40
        yield not is_false, f"220 ms is {value:.0f} at a trust of {trust:.2f}: {said}"


main(findings)
