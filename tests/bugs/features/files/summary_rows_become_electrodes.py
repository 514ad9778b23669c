"""A table of electrodes ends in pandas' rows `min` and `max`, or in its catheter's mean. They must
be skipped or refused. In the control they have no name."""

import adhex
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job, truth
from cases.values.kit import electrodes


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        points = electrodes(truth(cluster)[0])
        mean = points.drop(columns="name").agg(["mean"]).assign(name="CS")
        for what, rows in ("min and max", points.agg(["min", "max"])), ("the mean of CS", mean):
            pd.concat([points, rows.assign(name="") if CONTROL else rows]).to_csv("lat.csv")
            given = job({"observed": "lat.csv"})
            yield compare(f"a table with {what}", cluster, given, 0, may_refuse=True)


main("summary_rows_become_electrodes", findings())
