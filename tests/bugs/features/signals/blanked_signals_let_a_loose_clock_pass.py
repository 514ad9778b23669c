"""The case of desks-8, with two electrograms added that are NaN from 50 ms on.

They end long before repolarisation, so nothing fixes the level of `tau_close`, and offset = "fit"
must be refused, or the guess of 150 ms, where the truth is 100, not be trusted. The control states
the true offset.
"""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, sphere
from cases.desks.kit import SHEET
from cases.fits.common import main


def findings(cluster):
    job = SHEET | {
        "signals": {"positions": [[10, 8, 1], [5, 5, 1]]},
        "time": {"duration": 450, "trace_interval": 1},
    }
    truth = cluster.run(job | {"model": {"tau_close": 100}})
    fit = {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}}
    for seed in range(3):
        dice = np.random.default_rng(seed)
        signals = dice.normal(truth.signals(), 0.02 * abs(truth.signals()).max())
        signals[:, 50:] = np.nan
        beat = {
            "stimulus": [sphere(1, 1, pinned=True)],
            "observed_repolarisation": dice.normal(truth.repolarisation() + 30, 2),
            "observed_signals": signals,
            "offset": 30 if CONTROL else "fit",
        }
        try:
            found = cluster.run(job | {"kind": "fit", "beat": [beat], "fit": fit})
        except adhex.BadInputError as error:
            yield not CONTROL and "offset" in str(error), str(error)
            continue
        value, trust = np.median(found["tau_close"]), np.median(found["trust"])
        said = found.info["verdict"].split(":")[0]
        is_false = said == "Converged" and trust > 0.5 and abs(value - 100) > 30
        yield not is_false, f"100 ms is {value:.0f} at a trust of {trust:.2f}: {said}"


main(findings)
