"""DataFrames whose named index says what their rows are. Each must be used or refused. The control
calls the indices `time` and `y`, and has the ids as text."""

import adhex
import numpy as np
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times, traces = truth(cluster)
        index = pd.Index(0.05 * np.arange(40, 500), name="time" if CONTROL else "Time (ms)")
        beat = {"receivers": RECEIVERS, "observed_traces": pd.DataFrame(traces[40:], index)}
        given = job(beat, time={"trace_interval": 0.05})
        yield compare("a recording from 2 ms on", cluster, given, 0, may_refuse=True)

        ids = list("3142") if CONTROL else [3, 1, 4, 2]
        receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(id=ids)
        rows = pd.DataFrame(traces.T, pd.Index(ids, name="id")).sort_index()
        given = job({"receivers": receivers, "observed_traces": rows})
        yield compare("a row for each id", cluster, given, 0, may_refuse=True)

        x, y = ("x", "y") if CONTROL else ("x (mm)", "y (mm)")
        square = job(kind="forward", grid={"shape": [16, 16, 1], "spacing": 0.25})
        times = cluster.run(square).activation(0)
        long = [(i / 4, j / 4, times[i, j, 0]) for i, j in np.ndindex(16, 16)]
        pivot = pd.DataFrame(long, columns=[x, y, "lat"]).pivot(index=y, columns=x, values="lat")
        given = job({"observed": pivot}, grid=square["grid"])
        yield compare("a pivoted map", cluster, given, 0, may_refuse=True)


main("a_named_index_is_dropped", findings())
