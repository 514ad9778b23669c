"""Electrodes are an xarray with no labels on its columns. A coordinate rejects three wrong times,
which must be left out, or the job refused. The control labels the columns."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        i, j = np.random.default_rng(0).integers(8, 15, (2, 12))
        good = np.arange(12) >= 3
        rows = np.c_[0.25 * i, 0.25 * j, 0 * i, truth(cluster)[0][i, j, 0] + 20 * ~good]
        labels = {"column": ["x", "y", "z", "lat"]} if CONTROL else {}
        for name, values in ("valid", np.where(good, "yes", "no")), ("weight", 1.0 * good):
            points = xr.DataArray(rows, {name: ("point", values)} | labels, ["point", "column"])
            given = job({"observed": points})
            yield compare(f"{name}(point)", cluster, given, 0, may_refuse=not CONTROL)


main("worded_flags_are_still_dropped", findings())
