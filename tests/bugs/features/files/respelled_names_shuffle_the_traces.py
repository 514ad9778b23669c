"""The headings are the receivers' names in another order, as another program spells them. The
traces must go to their receivers, or be refused. The control spells both alike."""

import adhex
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import main, write_table
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

ORDER = [2, 3, 0, 1]
BIPOLES = ["RV 1-2", "RV 3-4", "CS 1-2", "CS 3-4"]


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        traces = truth(cluster)[1][:, ORDER]
        for column, names, labels in [
            ("name", BIPOLES, ["RV.1.2", "RV.3.4", "CS.1.2", "CS.3.4"]),  # As R's read.csv does.
            ("name", BIPOLES, ["V_RV_1_2", "V_RV_3_4", "V_CS_1_2", "V_CS_3_4"]),
            ("channel", [103, 104, 101, 102], ["ch103", "ch104", "ch101", "ch102"]),
            ("id", ["3.0", "4.0", "1.0", "2.0"], [3, 4, 1, 2]),  # As pandas writes floats.
            ("id", ["03", "04", "01", "02"], [3, 4, 1, 2]),
        ]:
            own = labels if CONTROL else names
            rows = [[name, *place] for name, place in zip(own, RECEIVERS, strict=True)]
            receivers = write_table(f"{labels[0]} {own[0]}.csv", f"{column},x,y,z", rows)
            headings = np.array(labels)[ORDER]
            recorded = (
                pd.DataFrame(traces, columns=headings)
                if isinstance(labels[0], str)
                else xr.DataArray(traces, {"time": 0.05 * np.arange(500), "channel": headings})
            )
            given = job({"receivers": receivers, "observed_traces": recorded})
            yield compare(f"{labels[0]} for {names[0]}", cluster, given, 0, may_refuse=not CONTROL)


main("respelled_names_shuffle_the_traces", findings())
