"""An acoustic source and its receiver lie in a slow patch that is a small share of a sheet, and
the grid is too coarse for the wave there. The job must be refused with exit code 2, or its first
arrival be within 15% of that on a grid that is four times as fine. In the control the sheet is
only the patch."""

import numpy as np
from cases.models.own import CONTROL
from cases.numerics.jobs import call, finish, run

SLOW, FAST, SPACING, PATCH = 500.0, 1500.0, 1.0, 64
FREQUENCY, DURATION = (
    130,
    0.07,
)  # kHz and ms. The run ends before any echo from the patch's edge arrives.


def job(cells, finer):
    middle = cells * SPACING / 2
    place = np.arange(cells * finer) * SPACING / finer - middle
    inside = np.abs(place) <= PATCH / 2
    speed = np.where(inside[:, None] & inside[None, :], SLOW, FAST)[:, :, None]
    source = {
        "center": [middle - 10, middle, 0],
        "radius": 0.01,
        "amplitude": finer**2,
        "frequency": FREQUENCY,
    }
    return {
        "kind": "forward",
        "grid": {"shape": speed.shape, "spacing": SPACING / finer},
        "time": {"dt": 2.5e-5, "duration": DURATION},
        "model": {"name": "acoustic", "speed": speed},
        "beat": [{"receivers": [[middle + 10, middle, 0]], "stimulus": [source]}],
    }


done = call("run", job(PATCH if CONTROL else 1000, 1))
if done.code == 2:
    finish(True, f"it is refused: {done.info['error']}")
assert done.code == 0, done.info
found, right = done.arrays["traces_0"], run(job(2 * PATCH, 4)).arrays["traces_0"]
off = np.linalg.norm(found - right) / np.linalg.norm(right)
finish(
    off <= 0.15,
    f"exit code 0 and the notes {done.info['notes']}; the first arrival is {100 * off:.0f}% off",
)
