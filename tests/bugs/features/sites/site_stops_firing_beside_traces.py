"""A beat has only traces, and the tissue is so much faster than the guess that the weaker of its
two sites would start no front in it."""

import numpy as np
from cases.fits.common import main, pace, sheet


def findings(cluster):
    strong = {"radius": 2.2, "amplitude": 1}
    x, y, _ = 0.5 * np.indices((44, 40, 1))
    places = np.c_[np.random.default_rng(0).random((40, 2)) * [21, 19], np.zeros(40)]
    first = pace(3, 3, **strong)
    beat = {"stimulus": [first, pace(18, 16, start=11, **strong)], "receivers": places}
    job = sheet(x.shape, 0.5, {"sigma_l": 1.2, "sigma_t": 1.2}, [], 60, dt=0.02)
    job = job.replace(accept="all", grid=job.keys["grid"] | {"blocks": [4, 4, 1]})
    beat["observed_traces"] = cluster.run(job.replace(beat=[beat])).traces()
    table = {"parameters": ["scale"], "bounds": {"scale": [0.3, 8]}, "iterations": 8}
    job = job.replace(kind="fit", tissue={"sigma_l": 0.3, "sigma_t": 0.3}, fit=table)
    shapes = {
        "region": {"region": np.hypot(x - 18, y - 16) <= 1.1},
        "sphere": {"center": [18, 16, 0], "radius": 1.1},
    }
    for name, shape in shapes.items():
        weak = shape | {"start": 11, "duration": 2, "amplitude": 0.25}
        found = cluster.run(job.replace(beat=[beat | {"stimulus": [first, weak]}]))
        alone = job.replace(
            kind="forward", beat=[{"stimulus": [weak]}], fit={"continue_from": found}
        )
        reach = np.isfinite(cluster.run(alone).activation()).mean()
        yield reach > 0.5, f"alone, the {name} activates {reach:.0%} of the fitted tissue"


main(findings)
