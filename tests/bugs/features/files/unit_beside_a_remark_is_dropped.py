"""An axis's brackets hold its unit and a remark, or the unit in capitals. The array must be placed
by that unit, or be refused. The control has the unit alone."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL

SOURCE = {"center": [8, 8, 0], "radius": 1, "frequency": 30, "amplitude": 1}


def findings():
    speed, cm = np.full((40, 40), 1500.0), 0.25 * np.arange(40)
    for unit in "cm, L-R", "in cm", "CM":
        axes = [f"{axis} ({'cm' if CONTROL else unit})" for axis in "xy"]
        image = xr.DataArray(speed, dict.fromkeys(axes, cm), axes)
        job = {
            "kind": "forward",
            "time": {"duration": 0.1},
            "model": {"name": "acoustic", "speed": image},
            "beat": [{"stimulus": [SOURCE], "receivers": [[5, 5, 0]]}],
        }
        try:
            spacing = adhex.run(job).info["job"]["spacing"][0]
        except adhex.BadInputError as error:
            yield not CONTROL, f"{axes[0]} is refused: {str(error)[:120]}"
            continue
        yield abs(spacing - 2.5) < 1e-6, f"{axes[0]} gives cells of {spacing} mm for 2.5"


main("unit_beside_a_remark_is_dropped", findings())
