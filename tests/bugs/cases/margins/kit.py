"""What the cases of this folder share: a small sheet with two leads, and their table."""

from pathlib import Path

import adhex
import numpy as np
from cases.bindings.kit import sphere

PACED = {"stimulus": [sphere(0, 0)]}
SHEET = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [24, 20, 1], "spacing": 0.25},
        "time": {"duration": 25},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.15},
        "beat": [PACED],
    }
)
WITH_LEADS = SHEET.replace(
    time={"trace_interval": 1}, signals={"positions": [[3, 3, 2], [5, 1, 2]], "names": ["A", "B"]}
)


def recorded(name, header, signals):
    """A beat whose table has a column of times, and one for each lead."""
    rows = np.column_stack([np.arange(signals.shape[1]), signals.T])
    np.savetxt(name, rows, delimiter=",", header=header, comments="")
    return [PACED | {"observed_signals": Path(name).resolve()}]
