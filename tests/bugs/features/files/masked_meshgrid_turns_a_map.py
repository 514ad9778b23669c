"""A square map has x(row, col) and y(row, col), with NaN in the corner that the camera's round
window hides. It must be placed by them, or be refused. In the control only the times have NaN."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job

GRID, DIMS = {"shape": [24, 24, 1], "spacing": 0.25}, ("row", "col")


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times = cluster.run(job(kind="forward", grid=GRID)).activation(0)[..., 0]
        y, x = 0.25 * np.indices(times.shape)
        unit = {"units": "mm"}
        data = xr.Dataset({"lat": (DIMS, times.T), "x": (DIMS, x, unit), "y": (DIMS, y, unit)})
        seen = np.hypot(data.x - 3, data.y - 3) < 3.5
        data = data.set_coords(["x", "y"]) if CONTROL else data
        given = job({"observed": data.where(seen).set_coords(["x", "y"]).lat}, grid=GRID)
        yield compare("the map", cluster, given, 0, may_refuse=not CONTROL)


main("masked_meshgrid_turns_a_map", findings())
