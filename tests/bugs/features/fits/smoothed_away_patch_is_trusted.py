"""A disc of 4 mm has half the usual `tau_close`, which is fitted to a map of durations.

Trust says how well the recordings show a change of a small patch by a factor of 1.6, and "at 0.9
the field is known to about 17%". So a fit that converges, and gives the disc such a trust, must
not be off there by twice that. In the control the whole sheet has the low value.
"""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, verdict
from cases.desks.kit import BEAT, SHAPE, SHEET, disc, simulated

LOW = 75.0
patch = disc(2)
truth = simulated(tau_close=np.where(patch | CONTROL, LOW, 150.0))
fit = {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}}
false = 0
for seed in range(3):
    beat = BEAT | {"observed_apd": truth.apd() + np.random.default_rng(seed).normal(0, 2, SHAPE)}
    found = adhex.run(SHEET | {"kind": "fit", "beat": [beat], "fit": fit})
    value, trust = (np.median(found[name][patch]) for name in ("tau_close", "trust"))
    said = found.info["verdict"]
    print(f"seed {seed}: {value:.0f} ms for {LOW:.0f}, trust {trust:.2f}. {said[:90]}")
    false += said.startswith("Converged") and trust > 0.9 and abs(value / LOW - 1) > 0.34
verdict(not false, f"{false} of 3 fits converge with a trust over 0.9 where they are over 34% off")
