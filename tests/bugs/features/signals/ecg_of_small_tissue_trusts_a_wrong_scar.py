"""A twelve-lead ECG alone, from electrodes 90 mm and more away, is fitted to an 8 mm sheet with a
scar. fitting.md says that an ECG gives a trust of at most 0.5. No cell that is off by a factor of
1.5 may have over 0.8 in a fit that says "Converged". The control has a sheet of 20 mm."""

import numpy as np
from cases.bindings.kit import CONTROL, sphere
from cases.fits.common import main

ELECTRODES = {
    "RA": [-250, 100, 250],
    "LA": [250, 100, 250],
    "LL": [80, 100, -500],
    "V1": [-30, -90, 30],
    "V2": [20, -95, 30],
    "V3": [50, -90, 10],
    "V4": [80, -80, -10],
    "V5": [115, -50, -10],
    "V6": [140, 0, -10],
}


def findings(cluster):
    shape = (51, 51, 1) if CONTROL else (21, 21, 1)
    x, y, _ = np.indices(shape) / (shape[0] - 1)
    scar = np.hypot(x - 0.6, y - 0.6) < 0.25
    truth = np.where(scar, 0.12, 0.3)
    beat = {"stimulus": [sphere(1, 1, pinned=True)]}
    job = {
        "kind": "forward",
        "grid": {"shape": shape, "spacing": 0.4},
        "time": {"duration": 90, "trace_interval": 1},
        "tissue": {"sigma_l": truth, "sigma_t": truth},
        "signals": {
            "positions": list(ELECTRODES.values()),
            "names": list(ELECTRODES),
            "leads": "12-lead",
        },
        "beat": [beat],
    }
    clean = cluster.run(job).signals()
    for seed in range(3):
        recorded = np.random.default_rng(seed).normal(clean, 0.05 * clean.std())
        fit = {
            "kind": "fit",
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
            "beat": [beat | {"observed_signals": recorded}],
            "fit": {"parameters": ["scale"], "bounds": {"scale": [0.2, 2]}, "iterations": 300},
        }
        found = cluster.run(job | fit)
        trust, said = found["trust"], found.info["verdict"].split(":")[0]
        wrong = np.mean((abs(np.log(found["sigma_l"] / truth)) > np.log(1.5)) & (trust > 0.8))
        yield (
            said != "Converged" or wrong == 0,
            f"{wrong:.0%} of the cells are trusted and wrong, the median trust is "
            f"{np.median(trust):.2f}, and a scar of 0.12 is "
            f"{np.median(found['sigma_l'][scar]):.2f}: {said}",
        )


main(findings)
