"""A wall of 2 mm has uniform fibres along x, and lies at 45 degrees to y and z. A plane front that
crosses the fibres within it must have `velocity_t` to 1.5%, or the job must raise `coarse-grid`. In
the control the wall lies along y."""

import adhex
import numpy as np
from cases.caveats.kit import CONTROL
from cases.fits.common import main


def findings(cluster):
    angle, h, asked = 0 if CONTROL else np.pi / 4, 0.5, 0.2
    _, y, z = np.indices((4, 48, 48)) * h - 12
    along, across = y * np.cos(angle) + z * np.sin(angle), z * np.cos(angle) - y * np.sin(angle)
    wall = (np.abs(across) < 1) & (np.abs(along) < 10.5)
    job = {
        "kind": "forward",
        "grid": {"mask": wall, "spacing": h},
        "time": {"duration": 130},
        "tissue": {"velocity_l": 0.6, "velocity_t": asked},
        "beat": [{"stimulus": [{"region": wall & (along < -9), "duration": 2, "amplitude": 0.5}]}],
    }
    try:
        times = cluster.run(job).activation(0)
    except adhex.BadInputError as error:
        yield not CONTROL and "coarse-grid" in str(error), f"refused, {error}"
        return
    middle = np.isfinite(times) & (np.abs(along) < 6)
    speed = 1 / np.polyfit(along[middle], times[middle], 1)[0]
    yield abs(speed / asked - 1) < 0.015, f"{speed:.4f} m/s for {asked}: {speed / asked - 1:+.1%}"


main(findings)
