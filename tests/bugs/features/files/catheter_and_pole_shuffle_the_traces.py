"""A recording has a catheter and a pole for each trace, sorted as by `pivot`. The receivers
have the same pairs, or names such as "CS1", in another order. The traces must go to their
receivers, or be refused. In the control both have the same order."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

PAIRS = pd.MultiIndex.from_product([["RV", "CS"], [1, 2]], names=["catheter", "pole"])


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        frame = pd.DataFrame(truth(cluster)[1], columns=PAIRS)
        frame = frame if CONTROL else frame.sort_index(axis=1)
        sides = {
            name: ("channel", list(frame.columns.get_level_values(name))) for name in PAIRS.names
        }
        sides["time"] = 0.05 * np.arange(len(frame))
        array = xr.DataArray(frame.to_numpy(), sides, ["time", "channel"])
        places = pd.DataFrame(RECEIVERS, columns=list("xyz"))
        for what, receivers, recorded in [
            ("levels, and names RV1", places.assign(name=["RV1", "RV2", "CS1", "CS2"]), frame),
            ("the same levels in both", places.set_axis(PAIRS), frame),
            (
                "an xarray, and names RV 1",
                places.assign(name=["RV 1", "RV 2", "CS 1", "CS 2"]),
                array,
            ),
        ]:
            given = job({"receivers": receivers, "observed_traces": recorded})
            yield compare(what, cluster, given, 0, may_refuse=not CONTROL)


main("catheter_and_pole_shuffle_the_traces", findings())
