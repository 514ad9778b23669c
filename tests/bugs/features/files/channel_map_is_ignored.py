"""The receivers' table has each one's channel, and the recording is in the channels' order. The
traces must go to their receivers, or be refused. In the control the table is in that order too."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

WIRED = np.arange(4) if CONTROL else np.array([2, 0, 3, 1])


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        traces = truth(cluster)[1][:, np.argsort(WIRED)]
        places = pd.DataFrame(RECEIVERS, columns=list("xyz"))
        array = xr.DataArray(traces, {"time": 0.05 * np.arange(len(traces)), "channel": range(4)})
        headed = pd.DataFrame(traces, columns=["ch1", "ch2", "ch3", "ch4"])
        numbered = pd.DataFrame(traces, columns=[1, 2, 3, 4])
        for what, receivers, recorded in [
            ("name, channel from 0", places.assign(name=list("ABCD"), channel=WIRED), array),
            ("channel, headings ch1", places.assign(channel=WIRED + 1), headed),
            ("No and pin", places.assign(No=[1, 2, 3, 4], pin=WIRED + 1), numbered),
        ]:
            given = job({"receivers": receivers, "observed_traces": recorded})
            yield compare(what, cluster, given, 0, may_refuse=not CONTROL)


main("channel_map_is_ignored", findings())
