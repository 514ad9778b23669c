"""A row of a table of sites, headed `x (cm)` or `y (mm)`, is given as a stimulus's centre. It must
be used or refused. The control's headings are `y`, `x` and `z`, in mm."""

import adhex
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, PACE, compare, job


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        pace = PACE | {"center": [3, 1, 0]}
        times = cluster.run(job({"stimulus": [pace]}, kind="forward")).activation(0)
        for row in (
            {"x (cm)": 0.3, "y (cm)": 0.1, "z (cm)": 0},
            {"y (mm)": 1, "x (mm)": 3, "z (mm)": 0},
        ):
            sites = pd.DataFrame([{"y": 1, "x": 3, "z": 0} if CONTROL else row])
            given = job({"stimulus": [PACE | {"center": sites.iloc[0]}], "observed": times})
            yield compare(f"the row {[*sites]}", cluster, given, 0, may_refuse=not CONTROL)


main("a_row_loses_its_units_as_a_position", findings())
