"""Sound arrays have a further coordinate that says nothing of their order. Each must give the loss
that it gives without, as in the control."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

NAMES = ["RV", "CS", "LV", "His"]


def beside(array, **coordinates):
    return array if CONTROL else array.assign_coords(coordinates)


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times, traces = truth(cluster)
        i, j = np.mgrid[8:16:2, 8:16:2].reshape(2, -1)
        rows = np.c_[0.25 * i, 0.25 * j, 0 * i, times[i, j, 0]]
        table = xr.DataArray(rows, {"column": ["x", "y", "z", "lat"]}, ["point", "column"])
        table = beside(table, kind=("column", ["position", "position", "position", "time"]))
        yield compare("electrodes with kind(column)", cluster, job({"observed": table}), 0)

        receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(name=NAMES)
        leads = xr.DataArray(traces, {"lead": NAMES}, ["time", "lead"]).sortby("lead")
        plain = xr.DataArray(traces, dims=["k", "n"])
        for what, recorded in [
            ("chamber(lead)", beside(leads, chamber=("lead", ["left", "right", "left", "right"]))),
            ("ring(n)", beside(plain, ring=("n", ["ring 2", "ring 1", "ring 4", "ring 3"]))),
            ("ecg(k)", beside(plain, ecg=("k", np.sin(0.05 * np.arange(len(traces)))))),
        ]:
            said = {"order": "receivers"} if what == "ring(n)" else {}  # Those may be names.
            given = job({"receivers": receivers, "observed_traces": {"data": recorded} | said})
            yield compare(f"traces with {what}", cluster, given, 0)


main("side_coordinates_refuse_sound_arrays", findings())
