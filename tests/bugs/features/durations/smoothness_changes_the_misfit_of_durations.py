"""By fitting.md, `smoothness` replaces the regulariser's weight "and changes nothing else". So a
fit of `scale` and `tau_close` to times and durations must have the same misfit at its first guess
with that key as without. The control states a `repolarisation_weight` of 0.1."""

import numpy as np
from cases.bindings.kit import CONTROL, sphere
from cases.desks.kit import SHEET, disc
from cases.fits.common import main


def findings(cluster):
    truth = cluster.run(SHEET | {"model": {"tau_close": np.where(disc(3), 120.0, 150)}})
    dice = np.random.default_rng(0)
    beat = {
        "stimulus": [sphere(1, 1, pinned=True)],
        "observed": dice.normal(truth.activation(), 2),
        "observed_apd": dice.normal(truth.apd(), 2),
    } | ({"repolarisation_weight": 0.1} if CONTROL else {})
    bounds = {"scale": [0.1, 2], "tau_close": [50, 300]}
    fit = {"parameters": list(bounds), "bounds": bounds, "iterations": 1}
    job = SHEET | {"kind": "fit", "beat": [beat]}
    plain, given = (
        cluster.run(job | {"fit": fit | more}).info["history"][0]["misfit"]
        for more in ({}, {"smoothness": 1.3})
    )
    yield abs(given / plain - 1) < 1e-3, f"the misfit is {plain:.4f}, and {given:.4f} with the key"


main(findings)
