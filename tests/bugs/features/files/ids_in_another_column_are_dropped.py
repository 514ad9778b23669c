"""The receivers' table and a recording have the same whole-number ids, in different orders. The
column is called `sensor` or `pin`. The traces must go to their receivers, or be refused, as they
are with a DataFrame's headings. In the control both have the same order."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

IDS = [13, 11, 14, 12]


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        frame = pd.DataFrame(truth(cluster)[1], columns=IDS)
        frame = frame if CONTROL else frame.sort_index(axis=1)
        time = 0.05 * np.arange(len(frame))
        array = xr.DataArray(frame.to_numpy(), {"time": time, "sensor": list(frame)})
        named = array.rename(sensor="channel").assign_coords(name=("channel", list("abcd")))
        for what, column, recorded in [
            ("a DataFrame", "sensor", frame),
            ("an axis sensor", "sensor", array),
            ("an axis channel with names", "pin", named),
        ]:
            receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(**{column: IDS})
            given = job({"receivers": receivers, "observed_traces": recorded})
            yield compare(what, cluster, given, 0, may_refuse=not CONTROL)


main("ids_in_another_column_are_dropped", findings())
