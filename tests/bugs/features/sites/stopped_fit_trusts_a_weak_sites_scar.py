"""The case of caveats-16: a weak pinned site digs a scar. The fit is stopped after 15 iterations.

The site fails if halved, so the scar must not keep its trust. The control does not stop the fit.
"""

import time

import numpy as np
from cases.bindings.kit import CONTROL
from cases.fits.common import fit, main, noisy, pace, sheet


def beat(amplitude):
    small = pace(12, 10, radius=0.6, amplitude=amplitude, pinned=True)
    return [{"stimulus": [pace(3, 3, radius=2, pinned=True), small]}]


def findings(cluster):
    job = sheet((48, 48, 1), 0.4, {"sigma_l": 0.4, "sigma_t": 0.4}, [], 80, dt=0.04)
    true = cluster.run(job.replace(beat=beat(1.5))).activation()
    weak, guess = job.replace(beat=beat(0.5)), {"sigma_l": 0.15, "sigma_t": 0.15}
    future = cluster.submit(fit(weak, [noisy(true, 0.5)], guess, bounds={"scale": [0.2, 3]}))
    if not CONTROL:
        while len(future.status().get("history") or []) < 15 and not future.done():
            time.sleep(0.02)
        future.stop()
    result = future.result()
    field, trust = result["sigma_l"] / 0.4, result["trust"]
    false = np.mean((abs(field - 1) > 0.2) & (trust > 0.5))
    text = (
        f"{false:.0%} is false and trusted, down to {field.min():.2f} of the truth at a trust of "
        f"{np.median(trust[field < 0.5]):.2f}. {result.info['verdict'][:140]}"
    )
    yield false < 0.01, text


main(findings)
