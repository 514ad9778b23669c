"""What these cases share."""

import sys

import numpy as np

CONTROL = "control" in sys.argv[1:]


def end(name, fails, text):
    print(f"{name} {'FAILS' if fails else 'holds'}: {text}", flush=True)
    sys.exit(int(bool(fails)))


def two_pieces(steps, joined):
    """A forward job of two blocks, of which one has far more tissue. A bridge may join them."""
    mask = np.ones((128, 64, 48), bool)
    mask[56:72] = False
    mask[72:, 26:] = False
    mask[56:72, :4, :4] = joined
    balls = [{"center": [x, 1, 1], "radius": 1.2, "duration": 2, "amplitude": 0.5} for x in (1, 30)]
    return {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"spacing": 0.25, "blocks": [2, 1, 1], "mask": mask},
        "time": {"dt": 0.03, "steps": steps, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"stimulus": balls}],
    }
