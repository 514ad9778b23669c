"""Two beats have their own times, and share one table of durations. A fit finds their sites. A job
that continues it lists them in the other order. The control has no durations."""

import adhex
import numpy as np
import pandas as pd
from cases.bindings.kit import CONTROL, folder, sphere, verdict

job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [32, 32, 1], "spacing": 0.25},
        "time": {"dt": 0.04, "steps": 9000},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.15},
        "beat": [{"stimulus": [sphere(1, y)], "repolarisation": True} for y in (1, 4)],
    }
)
search = {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.1]}, "iterations": 2}
i, j = np.mgrid[1:32:4, 1:32:4].reshape(2, -1)


def points(**maps):
    values = {name: one[i, j, 0] for name, one in maps.items()}
    return pd.DataFrame({"x": 0.25 * i, "y": 0.25 * j, "z": 0} | values)


with folder(), adhex.Cluster(threads=1) as cluster:
    truth = cluster.run(job)
    first = points(lat=truth.activation(0), apd=truth.apd(0))
    shared = {} if CONTROL else {"observed_apd": first}
    beats = [{"observed": one} | shared for one in (first, points(lat=truth.activation(1)))]
    job = job.replace(fit=search)
    fit = cluster.run(job.replace(kind="fit", beat=beats))
    again = cluster.run(job.replace(beat=beats[::-1], fit={"continue_from": fit}))
moved = np.nanmax(abs(again.activation(0) - fit.activation(1)))
verdict(moved < 1e-6, f"the same beat's times move by {moved:.3g} ms")
