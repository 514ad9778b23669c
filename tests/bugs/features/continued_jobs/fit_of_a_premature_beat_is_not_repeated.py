"""A fit of velocity_l to a beat that starts 600 ms after another. A forward job that continues it
must repeat its map. In the control the cells have rested for 1,000 ms."""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict

job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [48, 32, 1], "spacing": 0.25},
        "time": {"dt": 0.025, "steps": 1600},
        "tissue": {"velocity_l": 0.5, "velocity_t": 0.3},
        "beat": [paced := {"stimulus": [sphere(1, 1)], "final_state": True}],
    }
)
search = {"parameters": ["velocity_l"], "bounds": {"velocity_l": [0.35, 0.55]}, "iterations": 4}
with folder() as root, adhex.Cluster(threads=1) as cluster:
    cluster.run(job.replace(time={"steps": 40000 if CONTROL else 24000})).save("s1")
    beat = {"initial_from": root / "s1", "stimulus": [sphere(1, 1)]}
    beat["observed"] = cluster.run(job.replace(beat=[beat])).activation()
    job = job.replace(beat=[beat], tissue={"velocity_l": 0.45}, fit=search | {"pinned": True})
    fit = cluster.run(job.replace(kind="fit"))
    again = cluster.run(job.replace(fit={"continue_from": fit}))
moved = np.nanmax(abs(again.activation() - fit.activation()))
verdict(
    moved < 1e-6,
    f"times move by {moved:.2g} ms, the misfit from {fit.info['misfit']:.2g} to {again.loss:.2g}",
)
