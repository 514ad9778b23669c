"""Electrograms with one value every 8 ms earn trust for tissue that is off by factors of 2.

Trigger: 3 x 4 electrodes, 0.5 mm above a scarred sheet, with no filter. Every eighth value of 1 kHz
is kept. Right: a fit that says "Converged" trusts no more cells that are off by over a factor of
1.6 than it does with every value, or the job is refused for its interval. The control keeps every
value. It has 8% of such cells, which is the bug of dozen_electrograms_trust_a_false_outline."""

import adhex
import numpy as np
from cases.truth import kit

with kit.cluster() as cluster:
    try:
        signals, every = {"positions": kit.electrodes(3, 4, 0.5)}, 1 if kit.CONTROL else 8
        result, sigma = kit.fit_scarred_sheet(
            cluster, np.random.default_rng(3), signals, noise=0.03, every=every
        )
    except adhex.BadInputError as error:
        if "trace_interval" not in str(error):
            raise
        kit.end("truth-11", False, f"refused: {error}")
gross = np.mean((abs(np.log(result["sigma_l"] / sigma)) > np.log(1.6)) & (result["trust"] > 0.5))
kit.end(
    "truth-11",
    gross > 0.14 and result.info["verdict"].startswith("Converged"),
    f"{gross:.0%} of the cells are trusted and off by over a factor of 1.6; "
    f"{kit.judge(result, sigma)[1]}",
)
