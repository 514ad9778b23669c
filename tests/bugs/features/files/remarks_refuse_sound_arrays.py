"""Sound arrays that 0.2.0 read rightly: axes in mm with a remark, and traces in the receivers'
order with a label that holds a number. The control has neither."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times, traces = truth(cluster)
        for remark in "mm from apex", "mm, m-l", "s-i", "mm, 0 deg":
            axes = [f"{axis} ({'mm' if CONTROL else remark})" for axis in "xy"]
            places = {axis: 0.25 * np.arange(n) for axis, n in zip(axes, times.shape, strict=False)}
            image = xr.DataArray(times[..., 0], places, axes)
            yield compare(axes[0], cluster, job({"observed": image}), 0)
        recorded = xr.DataArray(
            traces, {"time": 0.05 * np.arange(len(traces))}, ["time", "channel"]
        )
        if not CONTROL:
            recorded = recorded.assign_coords(label=("channel", ["CS 3", "CS 4", "His 1", "RV 2"]))
        receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(id=[1, 2, 3, 4])
        given = job({"receivers": receivers, "observed_traces": recorded})
        yield compare("label(channel)", cluster, given, 0)


main("remarks_refuse_sound_arrays", findings())
