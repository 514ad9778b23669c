"""An axis has its own coordinates 0, 1, 2, ... in mm or ms, and a further one beside it, which must
change nothing, as in 0.2.0. So must a time for each trace. The control drops the further ones."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

MM, MS = {"units": "mm"}, {"units": "ms"}


def beside(array, **coordinates):
    return array if CONTROL else array.assign_coords(coordinates)


def wave(speed, **beat):
    source = {"center": [4, 4, 0], "radius": 0.6, "frequency": 150, "amplitude": 1}
    return {
        "kind": "gradient" if beat else "forward",
        "grid": {"shape": [20, 20, 1], "spacing": 1, "origin": [0, 0, 0]},
        "time": {"dt": 1e-4, "steps": 200},
        "model": {"name": "acoustic", "speed": speed},
        "beat": [{"stimulus": [source], "receivers": [[8, 7, 0]]} | beat],
    }


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        speed, mm = 1500.0 + 20 * np.indices((20, 20))[1], np.arange(20.0)
        recorded = cluster.run(wave(speed)).traces(0)
        image = xr.DataArray(speed, {"x": ("x", mm, MM), "y": ("y", mm, MM)}, ["x", "y"])
        given = wave(beside(image, y_from_top=("y", mm[::-1], MM)), observed=recorded)
        yield compare("a speed with y_from_top(y)", cluster, given, 0)

        ms = np.arange(25.0)
        traces = xr.DataArray(truth(cluster)[1][::20].T, {"time": ("time", ms, MS)}, ["n", "time"])
        for what, recorded in [
            ("1 kHz with timestamp(time)", beside(traces, timestamp=("time", 1.7e12 + ms))),
            ("traces with arrival_time(n)", beside(traces, arrival_time=("n", [5, 7, 9.5, 6]))),
        ]:
            beat = {"receivers": RECEIVERS, "observed_traces": recorded}
            yield compare(what, cluster, job(beat, time={"trace_interval": 1}), 0)


main("a_side_coordinate_displaces_the_axis", findings())
