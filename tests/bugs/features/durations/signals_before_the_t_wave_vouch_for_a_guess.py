"""The case of wagers-4, with longer action potentials than the guess has.

The truth of `tau_close` is 220 ms, so the sheet repolarises from 397 ms on. Two electrograms are
NaN from 350 ms on, and the offset of the repolarisation times is "fit". By outputs.md, waveforms
that end before repolarisation don't fix the level, and fail the verdict. So the guess of 150 ms
must not come back trusted and "Converged". The control states the true offset.
"""

import numpy as np
from cases.bindings.kit import CONTROL, sphere
from cases.desks.kit import SHEET
from cases.fits.common import main


def findings(cluster):
    job = SHEET | {
        "signals": {"positions": [[10, 8, 1], [5, 5, 1]]},
        "time": {"duration": 650, "trace_interval": 1},
    }
    truth = cluster.run(job | {"model": {"tau_close": 220}})
    fit = {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}}
    for seed in range(3):
        dice = np.random.default_rng(seed)
        signals = dice.normal(truth.signals(), 0.05 * abs(truth.signals()).max())
        signals[:, 350:] = np.nan
        beat = {
            "stimulus": [sphere(1, 1, pinned=True)],
            "observed_repolarisation": dice.normal(truth.repolarisation() + 30, 2),
            "observed_signals": signals,
            "offset": 30 if CONTROL else "fit",
        }
        found = cluster.run(job | {"kind": "fit", "beat": [beat], "fit": fit})
        value, trust = np.median(found["tau_close"]), np.median(found["trust"])
        said = found.info["verdict"].split(":")[0]
        is_false = said == "Converged" and trust > 0.5 and abs(value - 220) > 40
        yield not is_false, f"220 ms is {value:.0f} at a trust of {trust:.2f}: {said}"


main(findings)
