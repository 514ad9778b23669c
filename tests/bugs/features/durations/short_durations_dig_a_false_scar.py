"""A sheet conducts alike everywhere, but a disc of 6 mm has short action potentials.

As in outputs.md, `scale` and `tau_close` are fitted to a map of activation times and one of
durations. Both have 2 ms of noise, so the default `repolarisation_weight` is the right one, and
the first guess of the conductivity is the truth. The fit must not show a slow scar in the disc,
trust it and say "Converged". The control has no disc of short durations.
"""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, verdict
from cases.desks.kit import BEAT, SHAPE, SHEET, SIGMA_L, disc, simulated

patch = disc(3)
truth = simulated(tau_close=np.where(patch, 150.0 if CONTROL else 75.0, 150.0))
fit = {"parameters": ["scale", "tau_close"], "bounds": {"scale": [0.1, 2], "tau_close": [50, 300]}}
false = 0
for seed in range(3):
    dice = np.random.default_rng(seed)
    recorded = {
        "observed_apd": truth.apd() + dice.normal(0, 2, SHAPE),
        "observed": truth.activation() + dice.normal(0, 2, SHAPE),
    }
    found = adhex.run(SHEET | {"kind": "fit", "beat": [BEAT | recorded], "fit": fit})
    scale, said = found["sigma_l"] / SIGMA_L, found.info["verdict"]
    inside, trust = np.median(scale[patch]), np.median(found["trust"][patch])
    print(
        f"seed {seed}: scale {inside:.2f} in the disc and {np.median(scale[~patch]):.2f} around "
        f"it, trust {trust:.2f}. {said[:90]}"
    )
    false += said.startswith("Converged") and trust > 0.8 and inside < 0.8
verdict(not false, f"{false} of 3 fits converge to a trusted scar where the true scale is 1")
