"""Recordings say that their times start at 2 ms. Each must be used so, or refused. In the control
they start at 0."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        steps = np.arange(0 if CONTROL else 40, 500, 5)
        values, ms = truth(cluster)[1][steps], steps / 20

        def array(axis, **coordinates):
            along = {name: (axis, one) for name, one in coordinates.items()}
            return xr.DataArray(values, along, [axis, "n"])

        for what, receivers, recorded in [
            ("a series with an unnamed index", RECEIVERS[:1], pd.Series(values[:, 0], ms)),
            ("a transposed frame", RECEIVERS, pd.DataFrame(values, ms).T),
            (
                "time(sample) of a cropped array",
                RECEIVERS,
                array("sample", sample=steps // 5, t=ms),
            ),
            ("time_s(k) and time_ms(k)", RECEIVERS, array("k", time_s=ms / 1000, time_ms=ms)),
            ("elapsed(k)", RECEIVERS, array("k", elapsed=ms)),
        ]:
            beat = {"receivers": receivers, "observed_traces": recorded}
            given = job(beat, time={"trace_interval": 0.25})
            yield compare(what, cluster, given, 0, may_refuse=not CONTROL)


main("a_late_clock_is_still_dropped", findings())
