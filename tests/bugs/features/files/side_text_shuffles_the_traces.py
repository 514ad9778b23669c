"""A recording has its receivers' names, such as "CS 1-2" or "CS_3", in another order than their
table, and a chamber or a channel's number beside each. The traces must go to their receivers, or
be refused. The control has only the names."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

CHAMBERS, CHANNELS = ["LA", "LA", "RA", "RA"], [1, 2, 3, 4]


def forms(frame):
    names, time = list(frame), 0.05 * np.arange(len(frame))
    leads = xr.DataArray(frame.to_numpy(), {"time": time, "lead": names}, ["time", "lead"])
    numbered = leads.rename(lead="name").assign_coords(channel=("name", CHANNELS))
    levels = pd.MultiIndex.from_arrays([CHANNELS, names], names=["channel", "name"])
    yield "chamber(lead)", leads if CONTROL else leads.assign_coords(chamber=("lead", CHAMBERS))
    yield "name(channel)", leads if CONTROL else numbered.swap_dims(name="channel")
    yield "levels channel and name", frame if CONTROL else frame.set_axis(levels, axis=1)


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        traces = truth(cluster)[1]
        for names in ["CS 3-4", "CS 1-2", "RV d", "His p"], ["CS_3", "CS_1", "CS_4", "CS_2"]:
            receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(name=names)
            for what, recorded in forms(pd.DataFrame(traces, columns=names).sort_index(axis=1)):
                given = job({"receivers": receivers, "observed_traces": recorded})
                yield compare(f"{names[0]} with {what}", cluster, given, 0, may_refuse=not CONTROL)


main("side_text_shuffles_the_traces", findings())
