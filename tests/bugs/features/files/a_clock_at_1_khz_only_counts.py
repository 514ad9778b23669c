"""Recordings whose times start at 2 ms, under a name that adhex doesn't know. Each must be used or
refused. The control calls the times `Time (ms)`."""

import adhex
import numpy as np
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

NAME = "Time (ms)" if CONTROL else "Elapsed time (ms)"


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        traces = truth(cluster)[1]

        def recording(stride):
            times = pd.Index(np.arange(40, 500, stride) / 20, name=NAME)
            return pd.DataFrame(traces[40::stride], times)

        for what, receivers, recorded, interval in [
            ("a frame at 1 kHz", RECEIVERS, recording(20), 1),
            ("a series at 4 kHz", RECEIVERS[:1], recording(5)[0], 0.25),
            ("a row for each receiver at 4 kHz", RECEIVERS, recording(5).T, 0.25),
        ]:
            beat = {"receivers": receivers, "observed_traces": recorded}
            given = job(beat, time={"trace_interval": interval})
            yield compare(what, cluster, given, 0, may_refuse=True)


main("a_clock_at_1_khz_only_counts", findings())
