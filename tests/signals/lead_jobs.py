"""A small sheet with electrodes above it."""

import adhex
import numpy as np

NAMES = ["RA", "LA", "LL", "V1", "V2", "V3", "V4", "V5", "V6"]
TWELVE = ["I", "II", "III", "aVR", "aVL", "aVF", *NAMES[3:]]
POSITIONS = np.random.default_rng(0).uniform([-3, -3, 1], [9, 9, 5], (9, 3))
STIMULUS = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}


def sheet(kind="forward", signals=None, **beat):
    """With 15 samples of twelve leads, unless `signals` changes that."""
    job = adhex.Job(
        {
            "kind": kind,
            "grid": {"shape": [24, 20, 1], "spacing": 0.25, "blocks": [2, 2, 1]},
            "time": {"dt": 0.05, "steps": 300, "trace_interval": 1},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.15},
            "signals": {"positions": POSITIONS, "names": NAMES, "leads": "12-lead"},
            "beat": [{"stimulus": [STIMULUS], **beat}],
        }
    )
    return job.replace(signals=signals or {})
