"""A fit finds a velocity_t of 0.22 m/s across oblique fibres, from a guess of 0.45. A job that
continues it with `quadrature = "nodal"` must keep that velocity. The control guesses 0.22."""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict

job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [56, 56, 1], "spacing": 0.2},
        "time": {"duration": 70, "dt": 0.015},
        "tissue": {"fibres": [1, 1, 0], "velocity_l": 0.6, "velocity_t": 0.22},
        "beat": [paced := {"stimulus": [sphere(2, 9, radius=2)]}],
    }
)
x, y, _ = np.indices((56, 56, 1))
plane = {"stimulus": [{"region": y - x > 30, "duration": 2, "amplitude": 0.5}]}
search = {"parameters": ["velocity_t"], "bounds": {"velocity_t": [0.2, 0.5]}, "iterations": 12}


def speed(job):
    """Of a plane front across the fibres."""
    times = cluster.run(job.replace(beat=[plane], grid={"quadrature": "nodal"})).activation()
    return 2 * np.sqrt(2) / (times[33, 22, 0] - times[23, 32, 0])


with folder(), adhex.Cluster(threads=1) as cluster:
    beat = paced | {"observed": cluster.run(job).activation()}
    guessed = job.replace(
        tissue={"velocity_t": 0.22 if CONTROL else 0.45},
        fit=search | {"pinned": True, "regions": 0 * x},
    )
    fit = cluster.run(guessed.replace(kind="fit", beat=[beat]))
    given = speed(job.replace(tissue={"velocity_t": fit["velocity_t"]}))
    continued = speed(guessed.replace(fit={"continue_from": fit}))
verdict(
    abs(continued / given - 1) < 0.02,
    f"the fit has {fit['velocity_t'].mean():.3f} m/s; given that, a front has {given:.3f}, and in "
    f"the job that continues it {continued:.3f}",
)
