"""Electrodes with the ids 1 to 9, and a last row of totals or means, which the manual says is
skipped. The control leaves that row's id empty."""

import adhex
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job, truth
from cases.values.kit import electrodes


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        points = electrodes(truth(cluster)[0]).drop(columns="name").assign(id=range(1, 10))
        for word in "sum", "mean":
            row = points.agg([word])
            pd.concat([points, row.drop(columns="id") if CONTROL else row]).to_csv("lat.csv")
            yield compare(f"a table with its {word}", cluster, job({"observed": "lat.csv"}), 0)


main("totals_of_ids_are_refused", findings())
