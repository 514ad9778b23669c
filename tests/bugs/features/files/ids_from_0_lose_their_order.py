"""Receivers with the ids 2, 0, 3, 1, and a recording that is sorted along its axis of ids. Each
must be used or refused. The control counts the ids from 1."""

import adhex
import h5py
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    ids = np.array([2, 0, 3, 1]) + CONTROL
    pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(id=ids).to_csv("at.csv", index=False)
    with adhex.Cluster(nodes=1) as cluster:
        rows = pd.DataFrame(truth(cluster)[1].T, pd.Index(ids, name="id")).sort_index()
        array = xr.DataArray(rows.to_numpy(), {"channel": np.sort(ids)}, ["channel", "time"])
        with h5py.File("recorded.h5", "w") as file:
            file["v"], file["channel"] = array.to_numpy(), np.sort(ids)
            file["channel"].make_scale("channel")
            file["v"].dims[0].attach_scale(file["channel"])
        for what, traces in ("a frame", rows), ("an xarray", array), ("HDF5", "recorded.h5:v"):
            given = job({"receivers": "at.csv", "observed_traces": traces})
            yield compare(what, cluster, given, 0, may_refuse=not CONTROL)


main("ids_from_0_lose_their_order", findings())
