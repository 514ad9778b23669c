"""A fit on a sheet finds that its front enters from outside. It is continued from the Result in
memory, and should start at the loss at which it ended. The control continues from the same
result's folder."""

import adhex
import numpy as np
from cases.clients.desk import CONTROL, STIMULUS, scratch, small, verdict

faults, tissue = [], {"sigma_t": 0.12, "fibres": [1, -0.413, 0]}
with scratch(), adhex.Cluster(threads=1) as local:
    heart = small(
        (64, 48, 1),
        kind="forward",
        time={"dt": 0.04, "steps": 1000},
        tissue=tissue,
        beat=[{"stimulus": [STIMULUS | {"center": [4.82, 6.6, 0]}]}],
    )
    window = local.run(heart).activation(0)[24:60, 6:42] + np.random.default_rng(0).normal(
        0, 0.1, (36, 36, 1)
    )
    fit = small(
        window.shape,
        kind="fit",
        time={"dt": 0.04, "steps": 900},
        tissue=tissue | {"sigma_l": 0.13},
        beat=[{"observed": window, "stimulus": [STIMULUS | {"center": [2.57, 1, 0], "radius": 1}]}],
        fit={"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.1, 0.45]}, "iterations": 6},
    )
    first = local.run(fit)
    first.save("first")
    second = local.run(
        fit.replace(fit={"continue_from": "first" if CONTROL else first, "iterations": 1})
    )
    if (start := second.info["history"][0]["misfit"]) > 2 * first.info["misfit"]:
        faults.append(
            f"the fit ended at a misfit of {first.info['misfit']:.4f}, and goes on from "
            f"{start:.2f}; notes: {second.info['notes']}"
        )
verdict(faults, "it goes on where it ended")
