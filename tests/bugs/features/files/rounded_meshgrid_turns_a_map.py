"""A square map has x(row, col) and y(row, col) from a camera that was turned by 90 degrees, so they
are a meshgrid to 1e-15 mm. It must be placed by them, or be refused. The control rounds them."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job

GRID, DIMS = {"shape": [24, 24, 1], "spacing": 0.25}, ("row", "col")


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times = cluster.run(job(kind="forward", grid=GRID)).activation(0)[..., 0]
        i, j = 0.25 * np.indices(times.shape)
        cos, sin = np.cos(np.pi / 2), np.sin(np.pi / 2)
        x, y = cos * i + sin * j, sin * i - cos * j
        x, y = (x.round(9), y.round(9)) if CONTROL else (x, y)
        places = {"x": (DIMS, x, {"units": "mm"}), "y": (DIMS, y, {"units": "mm"})}
        given = job({"observed": xr.DataArray(times.T, places, DIMS)}, grid=GRID)
        yield compare("the map", cluster, given, 0, may_refuse=not CONTROL)


main("rounded_meshgrid_turns_a_map", findings())
