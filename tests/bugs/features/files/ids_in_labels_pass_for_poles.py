"""The numbers in a coordinate "label" are the receivers' ids, in another order. The traces must be
matched or refused. The control has those labels as headings."""

import adhex
import pandas as pd
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        traces = truth(cluster)[1][:, [2, 3, 0, 1]]
        labels = {"channel" if CONTROL else "label": ("channel", ["CS 3", "CS 4", "His 1", "RV 2"])}
        recorded = xr.DataArray(traces, labels, ["time", "channel"])
        receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(id=[1, 2, 3, 4])
        given = job({"receivers": receivers, "observed_traces": recorded})
        yield compare("label(channel)", cluster, given, 0, may_refuse=True)


main("ids_in_labels_pass_for_poles", findings())
