"""A small sheet whose action potentials last about 40 ms."""

import json

import adhex
import numpy as np

SHAPE = (24, 20, 1)
STIMULUS = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
NOISE = np.random.default_rng(3).normal(size=SHAPE)


def sheet(kind="forward", **beat):
    return adhex.Job(
        {
            "kind": kind,
            "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [2, 2, 1]},
            "time": {"dt": 0.05, "duration": 70},
            "model": {"tau_close": 12},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.15},
            "beat": [{"stimulus": [STIMULUS], **beat}],
        }
    )


def ionic(kind="forward", **beat):
    """The same in ten Tusscher's cells, on a few cells of a solid, and for 6 ms."""
    return sheet(kind, **{"stimulus": STIMULUS | {"amplitude": 40}} | beat).replace(
        grid={"shape": [12, 10, 5]},
        model={"name": "ten-tusscher", "tau_close": None},
        time={"dt": 0.02, "duration": 6},
    )


def written(job, folder):
    """The file of a job that has no arrays in memory."""
    (folder / "job.json").write_text(json.dumps(job.keys))
    return folder / "job.json"
