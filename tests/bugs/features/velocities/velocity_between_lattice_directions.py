"""A velocity is that of a plane front "to 1% along and across uniform fibres". These fibres lie
between the lattice directions that the tuning knows. A refusal or a doubt holds too.
The control lays them along x."""

import adhex
import numpy as np
from cases.fits.common import main
from cases.lab.common import CONTROL


def findings(cluster):
    for (hx, hy), along, across, degrees in (
        ((0.3, 0.3), 0.7, 0.2, 10),
        ((0.15, 0.45), 0.6, 0.25, 22),
    ):
        shape, angle = (int(60 / hx), int(60 / hy), 1), 0 if CONTROL else np.radians(degrees)
        i, j, _ = np.indices(shape)
        x, y, cos, sin = i * hx - 30, j * hy - 30, np.cos(angle), np.sin(angle)
        ahead, aside = y * cos - x * sin, x * cos + y * sin
        band = {"region": (ahead <= 0) & (ahead > -3), "duration": 2, "amplitude": 0.5}
        job = {
            "kind": "forward",
            "grid": {"shape": shape, "spacing": [hx, hy, hx]},
            "time": {"duration": 55},
            "tissue": {"velocity_l": along, "velocity_t": across, "fibres": [cos, sin, 0]},
            "beat": [{"stimulus": [band]}],
        }
        try:
            times = cluster.run(adhex.Job(job)).activation()
        except adhex.BadInputError as error:
            yield "coarse-grid" in str(error), f"refused: {error}"
            continue
        middle = (ahead > 3) & (ahead < 8) & (abs(aside) < 5)
        plane = np.column_stack([ahead[middle], aside[middle], np.ones(middle.sum())])
        speed = 1 / np.linalg.lstsq(plane, times[middle], rcond=None)[0][0]
        yield (
            abs(speed / across - 1) < 0.01,
            f"{np.degrees(angle):.0f} degrees on {hx} x {hy} mm: {across} m/s runs at {speed:.4f}",
        )


main(findings)
