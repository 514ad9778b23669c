"""The names of axes and components say in brackets which way they point. 0.2.0 ran these jobs, and
they must give what they give without the remarks, as in the control."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, SHAPE, compare, job, truth

NAMES = list("xyz") if CONTROL else ["x (L-R)", "y (P-A)", "z (I-S)"]


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times = truth(cluster)[0]
        places = [(name, np.arange(n) / 4) for name, n in zip(NAMES, SHAPE, strict=True)]
        yield compare("a map", cluster, job({"observed": xr.DataArray(times, places)}), 0)

        fibres = np.ones((*SHAPE, 1)) * [1, 0.5, 0]
        right = cluster.run(job({"observed": times}, {"fibres": fibres})).loss
        named = xr.DataArray(fibres, {"component": NAMES}, ["x", "y", "z", "component"])
        yield compare("fibres", cluster, job({"observed": times}, {"fibres": named}), right)


main("remarks_on_axes_are_taken_for_units", findings())
