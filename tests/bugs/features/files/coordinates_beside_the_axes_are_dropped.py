"""Arrays whose x, y or names are coordinates along axes with other names, or a level of a frame's
columns. Each must be used or refused. The control makes them the axes themselves."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        grid = {"shape": [16, 16, 1], "spacing": 0.25}
        times = cluster.run(job(kind="forward", grid=grid)).activation(0)[..., 0]
        mm = np.arange(16) / 4, {"units": "mm"}
        camera = xr.DataArray(times.T, {"y": ("row", *mm), "x": ("col", *mm)}, ["row", "col"])
        camera = camera.swap_dims(row="y", col="x") if CONTROL else camera
        given = job({"observed": camera}, grid=grid)
        yield compare("a map with y(row) and x(col)", cluster, given, 0, may_refuse=True)

        long = [(i / 4, j / 4, times[i, j]) for i, j in np.ndindex(16, 16)]
        pivot = pd.DataFrame(long, columns=["x", "y", "lat"]).pivot(index="x", columns="y")
        pivot = (pivot["lat"] if CONTROL else pivot).sort_index(axis=1, ascending=False)
        given = job({"observed": pivot}, grid=grid)
        yield compare("a pivot whose y falls", cluster, given, 0, may_refuse=True)

        names = ["RV", "CS", "LV", "His"]
        receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(name=names)
        recorded = xr.DataArray(truth(cluster)[1], {"name": ("channel", names)}, ["t", "channel"])
        recorded = (recorded.swap_dims(channel="name") if CONTROL else recorded).sortby("name")
        given = job({"receivers": receivers, "observed_traces": recorded})
        yield compare("traces with name(channel)", cluster, given, 0, may_refuse=True)


main("coordinates_beside_the_axes_are_dropped", findings())
