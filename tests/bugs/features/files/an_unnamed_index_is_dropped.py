"""Frames whose index has labels, but no name. Each must be used or refused. The control calls the
index `name`."""

import adhex
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth
from cases.values.kit import electrodes

NAME = "name" if CONTROL else None


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times, traces = truth(cluster)
        names = ["RV", "CS", "LV", "His"]
        receivers = pd.DataFrame(RECEIVERS, pd.Index(names, name=NAME), list("xyz"))
        recorded = pd.DataFrame(traces, columns=names).sort_index(axis=1)
        given = job({"receivers": receivers, "observed_traces": recorded})
        yield compare("receivers that their index names", cluster, given, 0, may_refuse=True)

        ids = [3, 1, 4, 2]
        rows = pd.DataFrame(traces, columns=pd.Index(ids, name=NAME)).sort_index(axis=1).T
        receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(name=ids)
        given = job({"receivers": receivers, "observed_traces": rows})
        yield compare("a transposed recording", cluster, given, 0, may_refuse=True)

        points = electrodes(times).drop(columns="name").rename_axis(NAME)
        points.loc["mean"] = points.mean()
        given = job({"observed": points})
        yield compare("electrodes with a row of means", cluster, given, 0, may_refuse=True)


main("an_unnamed_index_is_dropped", findings())
