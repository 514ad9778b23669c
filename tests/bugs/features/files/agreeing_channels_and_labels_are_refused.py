"""The receivers have a name and a channel, and so has each trace. Both lists give the same order,
so nothing is in doubt. In the control the receivers have no column of channels."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

NAMES, WIRED = np.array(["RVa", "RVb", "CSa", "CSb"]), np.array([3, 4, 1, 2])


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        order = np.argsort(WIRED)
        traces = truth(cluster)[1][:, order]
        sides = {"time": 0.05 * np.arange(len(traces)), "channel": WIRED[order]}
        recorded = xr.DataArray(traces, sides).assign_coords(label=("channel", NAMES[order]))
        places = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(name=NAMES)
        places = places if CONTROL else places.assign(channel=WIRED)
        given = job({"receivers": places, "observed_traces": recorded})
        yield compare("label(channel)", cluster, given, 0)


main("agreeing_channels_and_labels_are_refused", findings())
