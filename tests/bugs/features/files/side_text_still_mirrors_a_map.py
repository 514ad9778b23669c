"""`y(row)` places a map's rows, and falls. Beside it, the rows have their wall ("ANT" or "LAT"), or
letters as their own labels, or a height. The map must be placed by y, or be refused.
The control has none of those."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job, truth

MM = {"units": "mm"}
SIDES = {
    "wall(row)": {"wall": ("row", ["ANT"] * 8 + ["LAT"] * 8)},
    "rows called A to P": {"row": list("ABCDEFGHIJKLMNOP")},
    "z(row)": {"z": ("row", 0.001 * np.arange(16), MM)},
}


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times = truth(cluster)[0][..., 0]
        x, y = (0.25 * np.arange(count) for count in times.shape)
        places = {"y": ("row", y[::-1], MM), "x": ("col", x, MM)}
        image = xr.DataArray(times[:, ::-1].T, places, ["row", "col"])
        for what, side in SIDES.items():
            given = job({"observed": image if CONTROL else image.assign_coords(side)})
            yield compare(f"a map with {what}", cluster, given, 0, may_refuse=not CONTROL)


main("side_text_still_mirrors_a_map", findings())
