"""A map has its places in mm beside its axes. They must be used, or the job refused, also if the
axes count from 1 or have pixels' numbers too. In the control they count from 0, and have none."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job

GRID = {"shape": [16, 16, 1], "spacing": 0.25}


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times = cluster.run(job(kind="forward", grid=GRID)).activation(0)[..., 0]
        count, mm = np.arange(16) + (not CONTROL), np.arange(16) / 4
        places = {"x": count, "y": count, "x_mm": ("x", mm), "y_mm": ("y", mm[::-1])}
        counted = xr.DataArray(times[:, ::-1], places, ["x", "y"])
        camera = xr.DataArray(times.T, {"y_mm": ("row", mm), "x_mm": ("col", mm)}, ["row", "col"])
        pixels = {} if CONTROL else {"y_px": ("row", count), "x_px": ("col", count)}
        for what, observed in [
            ("y from 1, with a y_mm that falls", counted),
            ("y_mm(row) and y_px(row)", camera.assign_coords(pixels)),
        ]:
            yield compare(what, cluster, job({"observed": observed}, grid=GRID), 0, may_refuse=True)


main("a_maps_side_coordinates_are_still_dropped", findings())
