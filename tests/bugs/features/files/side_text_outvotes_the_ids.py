"""A recording's channels have the receivers' ids, in their order. Beside each stands the label of
its reference, the next pole of a ring. That must not move the traces. The control drops it."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

IDS, LABELS = [1, 2, 3, 4], ["A", "B", "C", "D"]


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        traces = truth(cluster)[1]
        recorded = xr.DataArray(traces, {"time": 0.05 * np.arange(len(traces)), "channel": IDS})
        if not CONTROL:
            recorded = recorded.assign_coords(reference=("channel", np.roll(LABELS, -1)))
        places = pd.DataFrame(RECEIVERS, columns=list("xyz"))
        for what, receivers in [
            ("channel and site", places.assign(channel=IDS, site=LABELS)),
            ("channel and label", places.assign(channel=IDS, label=LABELS)),
        ]:
            given = job({"receivers": receivers, "observed_traces": recorded})
            yield compare(f"receivers with {what}", cluster, given, 0, may_refuse=not CONTROL)


main("side_text_outvotes_the_ids", findings())
