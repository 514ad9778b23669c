"""A recording has its receivers' names beside the numbers of its channels, or as a level of its
index. The names must be used, or the job refused. The control has only the names."""

import adhex
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

NAMES = ["RV", "CS", "LV", "His"]


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(name=NAMES)
        frame = pd.DataFrame(truth(cluster)[1], columns=NAMES).sort_index(axis=1)
        beside = {"channel": [1, 2, 3, 4], "name": ("channel", list(frame))}
        array = xr.DataArray(frame.to_numpy(), beside, ["t", "channel"])

        def levelled(*levels):
            both = pd.MultiIndex.from_arrays([[1, 2, 3, 4], list(frame)], names=levels)
            return frame if CONTROL else frame.set_axis(both, axis=1)

        for what, recorded in [
            ("name(channel) from 1", array.swap_dims(channel="name") if CONTROL else array),
            ("rows by channel and name", levelled("channel", "name").T),
            ("rows by catheter and lead", levelled("catheter", "lead").T),
            ("columns by channel and name", levelled("channel", "name")),
        ]:
            given = job({"receivers": receivers, "observed_traces": recorded})
            yield compare(what, cluster, given, 0, may_refuse=True)


main("names_lose_to_channel_numbers", findings())
