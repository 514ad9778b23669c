"""Only repolarisation times were recorded, on a camera's clock, so the beat has offset = "fit".

That offset can make up for any uniform change of `tau_close`, so the recording says nothing of its
level. The fit stays at its guess of 150 ms, where the truth is 100. It must then not trust that
value, or give it a narrow interval. The control states the true offset.
"""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, verdict
from cases.desks.kit import BEAT, SHAPE, SHEET, simulated

TRUE, CLOCK = 100.0, 30.0
times = simulated(tau_close=TRUE).repolarisation() + CLOCK
fit = {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}, "error_bars": True}
false = 0
for seed in range(3):
    beat = BEAT | {
        "observed_repolarisation": times + np.random.default_rng(seed).normal(0, 2, SHAPE),
        "offset": CLOCK if CONTROL else "fit",
    }
    try:
        found = adhex.run(SHEET | {"kind": "fit", "beat": [beat], "fit": fit})
    except adhex.BadInputError as error:
        verdict(not CONTROL and "offset" in str(error), str(error))
    names = "tau_close", "tau_close_low", "tau_close_high", "trust"
    value, low, high, trust = (np.median(found[name]) for name in names)
    said = found.info["verdict"]
    print(f"seed {seed}: {value:.1f} ms ({low:.1f} to {high:.1f}), trust {trust:.2f}. {said[:90]}")
    is_sure = trust > 0.5 or not low <= TRUE <= high
    false += said.startswith("Converged") and is_sure and abs(value / TRUE - 1) > 0.3
verdict(not false, f"{false} of 3 fits converge, and are sure of a value that is over 30% off")
