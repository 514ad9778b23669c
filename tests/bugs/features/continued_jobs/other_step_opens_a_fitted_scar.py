"""A fit in m/s finds a line of block. A prediction of its own beat with a step that is 0.1%
shorter must give nearly the same map. The control keeps the step."""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict

job = adhex.Job(
    {
        "kind": "forward",
        "accept": ["coarse-grid"],
        "grid": {"shape": [40, 40, 1], "spacing": 0.4},
        "time": {"duration": 120},
        "beat": [paced := {"stimulus": [sphere(2, 2, radius=2)]}],
    }
)
x, y, _ = np.indices((40, 40, 1))
line = (abs(x - 18) < 2) & (y < 28)
scale = np.where(line, 0.002, 1)
true = {"sigma_l": 0.42 * scale, "sigma_t": 0.165 * scale}
search = {"parameters": ["scale"], "bounds": {"scale": [0.001, 1.4]}, "iterations": 40}
with folder(), adhex.Cluster(threads=1) as cluster:
    seen = cluster.run(job.replace(accept="all", tissue=true)).activation()
    job = job.replace(
        tissue={"velocity_l": 0.5, "velocity_t": 0.3},
        fit=search | {"pinned": True, "regions": 1 * line},
    )
    fit = cluster.run(job.replace(kind="fit", beat=[paced | {"observed": seen}]))
    time = {"dt": fit.info["job"]["dt"] * (1 if CONTROL else 0.999)}
    again = cluster.run(job.replace(time=time, fit={"continue_from": fit}))
moved = np.nanmax(abs(again.activation() - fit.activation()))
stopped = (fit["velocity_t"] == 0).sum()
verdict(moved < 0.1, f"{stopped} cells have no velocity_t, and times move by {moved:.3g} ms")
