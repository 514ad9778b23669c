"""A catheter and a pole name each receiver and each trace, in two orders. The traces must go to
their receivers, or be refused. In the control both have the same order."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

CATHETERS, POLES = np.array(["RV", "RV", "CS", "CS"]), np.array([1, 2, 1, 2])
NAMES = np.array(["RV1", "RV2", "CS1", "CS2"])
ORDER = [0, 1, 2, 3] if CONTROL else [2, 3, 0, 1]


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        traces = truth(cluster)[1][:, ORDER]
        headed = pd.DataFrame(traces, columns=NAMES[ORDER])
        sides = {"time": 0.05 * np.arange(len(traces)), "channel": [1, 2, 3, 4]}
        array = xr.DataArray(traces, sides).assign_coords(
            catheter=("channel", CATHETERS[ORDER]), pole=("channel", POLES[ORDER])
        )
        places = pd.DataFrame(RECEIVERS, columns=list("xyz"))
        for what, columns, recorded in [
            ("catheter, electrode", {"catheter": CATHETERS, "electrode": POLES}, headed),
            ("pole, catheter", {"pole": POLES, "catheter": CATHETERS}, headed),
            ("catheter, type, pole", {"catheter": CATHETERS, "type": "uni", "pole": POLES}, headed),
            ("an xarray with the channels 1 to 4", {"name": NAMES}, array),
        ]:
            given = job({"receivers": places.assign(**columns), "observed_traces": recorded})
            yield compare(what, cluster, given, 0, may_refuse=not CONTROL)


main("a_pole_called_electrode_shuffles_the_traces", findings())
