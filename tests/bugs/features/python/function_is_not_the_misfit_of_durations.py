"""The fit of outputs.md, of `scale` and `tau_close` to times and durations, is handed to
`value_and_grad`. By python.md that function is the fit's `misfit`, so at the first guess the two
must agree. The control states a `repolarisation_weight` of 0.1, which the fit does not lower."""

import adhex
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
    fit = {"parameters": list(bounds), "bounds": bounds, "screen": False, "iterations": 1}
    job = adhex.Job(SHEET | {"kind": "fit", "beat": [beat], "fit": fit})
    misfit = cluster.run(job).info["history"][0]["misfit"]
    function = adhex.value_and_grad(job, ["sigma_l", "tau_close"], cluster)
    value = function(function.pack(sigma_l=0.3, tau_close=150.0))[0]
    yield abs(value / misfit - 1) < 1e-3, f"the misfit is {misfit:.4f}, the function {value:.4f}"


main(findings)
