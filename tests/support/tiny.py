"""A job in memory that is small enough for a finite difference in every cell."""

from typing import Any

import numpy as np

SHAPE = (6, 3, 2)
SIGMA_L = np.random.default_rng(0).uniform(0.2, 0.3, SHAPE)


def tiny_job(**changes: Any) -> dict[str, Any]:
    """Two beats, paced from opposite ends."""

    def beat(x: float) -> dict[str, Any]:
        box = {"lo": [x, 0, 0], "hi": [x + 0.3, 1, 1]}
        return {
            "observed": 1 + np.abs(0.25 * np.indices(SHAPE)[0] - x),
            "stimulus": [box | {"start": 0, "duration": 2, "amplitude": 1}],
        }

    return {
        "kind": "gradient",
        "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [2, 1, 1]},
        "time": {"dt": 0.05, "steps": 100},
        "model": {"name": "mitchell-schaeffer"},
        "tissue": {"sigma_l": SIGMA_L, "sigma_t": 0.1, "fibres": [0.9, 0.3, 0.1]},
        "beat": [beat(0), beat(1)],
    } | changes


def traced_job() -> dict[str, Any]:
    """Three beats, with two receivers, none, and one."""
    first, second = tiny_job()["beat"]
    two, one = [[0.6, 0.2, 0.1], [1.2, 0.0, 0.2]], np.array([[0.3, 0.4, 0.0]])
    return tiny_job(beat=[first | {"receivers": two}, first, second | {"receivers": one}])
