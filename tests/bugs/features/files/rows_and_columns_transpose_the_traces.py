"""The receivers of an array have the columns `row` and `col`. The recording is in their order, and
is labelled with the column first, as "21" or "2_1" is on a multi-electrode array. 0.2.0 read it
rightly. It must stay in its order, or be refused. The control has the row first."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        traces = truth(cluster)[1]
        places = pd.DataFrame(RECEIVERS, columns=list("xyz"))
        places = places.assign(row=[1, 1, 2, 2], col=[1, 2, 1, 2])
        places.to_csv("receivers.csv", index=False)
        pairs = pd.MultiIndex.from_frame(places[["row", "col"] if CONTROL else ["col", "row"]])
        headed = pd.DataFrame(traces, columns=[f"{one}_{other}" for one, other in pairs])
        headed.to_csv("traces.csv", index=False)
        sides = {"time": 0.05 * np.arange(len(traces)), "channel": [10 * a + b for a, b in pairs]}
        for what, recorded in [
            ("a file headed 2_1", "traces.csv"),
            ("an xarray with the channel 21", xr.DataArray(traces, sides)),
            ("levels named col and row", pd.DataFrame(traces, columns=pairs)),
        ]:
            given = job({"receivers": "receivers.csv", "observed_traces": recorded})
            yield compare(what, cluster, given, 0, may_refuse=not CONTROL)


main("rows_and_columns_transpose_the_traces", findings())
