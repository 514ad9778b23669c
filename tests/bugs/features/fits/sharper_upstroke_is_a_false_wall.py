"""A uniform sheet really ends at the grid's edges. Its cells have a tau_in of 0.22 ms, and the
fit's the default of 0.3, so the field should only shift as a whole. One region finds the right
speed. The fit must not blame the edges, nor lose its trust. In the control tau_in is the same."""

import numpy as np
from cases.clinic.kit import CONTROL
from cases.fits.common import electrodes, fit, log_error, main, pace, sheet


def findings(cluster):
    job = sheet((53, 53, 1), 0.25, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(4, 5)], 50)
    tau = 0.3 if CONTROL else 0.22
    truth = job.replace(model={"tau_in": tau}, tissue={"sigma_l": tau, "sigma_t": tau})
    times = cluster.run(truth.replace(time={"dt": 0.02, "steps": 2500})).activation(0)
    seen = electrodes(times, 0.25, 300, 0.2)
    for name, keys in {"cells": {}, "one region": {"regions": np.ones((53, 53, 1), int)}}.items():
        result = cluster.run(fit(job, [seen], {"sigma_l": 0.255, "sigma_t": 0.255}, **keys))
        verdict, trusted = result.info["verdict"], np.mean(result["trust"] > 0.5)
        error = log_error(result["sigma_l"], 0.3)
        told = f"{name}: {error:.1%} off, {trusted:.0%} trusted, {verdict.split(':')[0]}"
        yield "don't speed up" not in verdict and trusted > 0.3, told


main(findings)
