"""The receivers' column `site` names them, and the headings have those names in another order, each
with a remark. The traces must go to their receivers, or be refused. In the control the receivers
lack the unrelated columns `row` and `col`."""

import adhex
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

HEADINGS = ["apex uni", "base uni", "LV bi", "RV bi"]


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        recorded = pd.DataFrame(truth(cluster)[1][:, [2, 3, 0, 1]], columns=HEADINGS)
        places = pd.DataFrame(RECEIVERS, columns=list("xyz"))
        places = places.assign(site=["LV", "RV", "apex", "base"])
        places = places if CONTROL else places.assign(row=[1, 1, 2, 2], col=[1, 2, 1, 2])
        given = job({"receivers": places, "observed_traces": recorded})
        yield compare("the recording", cluster, given, 0, may_refuse=True)


main("rows_and_columns_hide_misplaced_names", findings())
