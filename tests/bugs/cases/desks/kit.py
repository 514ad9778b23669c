"""What the cases of this folder share: a uniform sheet that is run until it has repolarised."""

import json
import os
import subprocess
from pathlib import Path

import adhex
import numpy as np
from cases.bindings.kit import sphere

SHAPE, SPACING, SIGMA_L = (48, 36, 1), 0.3, 0.3
BEAT = {"stimulus": [sphere(1, 1)]}
SHEET = {
    "kind": "forward",
    "grid": {"shape": SHAPE, "spacing": SPACING},
    "time": {"duration": 450},
    "tissue": {"sigma_l": SIGMA_L, "sigma_t": 0.12},
    "beat": [BEAT | {"repolarisation": True}],
}


def disc(radius):
    x, y, _ = SPACING * np.indices(SHAPE)
    return np.hypot(x - 9, y - 5) < radius


def simulated(**model):
    return adhex.run(SHEET | {"model": model})


def command(keys, out):
    """`adhex run` in the working folder."""
    Path("job.json").write_text(json.dumps(keys))
    words = [os.environ["ADHEX_PROGRAM"], "run", "job.json", "--out", out]
    return subprocess.run(words, capture_output=True, text=True, check=False)
