"""A frame's unnamed index names receivers on the septal, anterior, lateral and inferior wall. The
names must be used, or the job refused. The control calls the last one `Post`."""

import adhex
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

NAMES = ["Sep", "Ant", "Lat", "Post" if CONTROL else "Inf"]


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        frame = pd.DataFrame(RECEIVERS, NAMES, list("xyz"))
        frame.to_csv("receivers.csv")
        recorded = pd.DataFrame(truth(cluster)[1], columns=NAMES).sort_index(axis=1)
        for what, receivers in ("a frame", frame), ("its file", "receivers.csv"):
            given = job({"receivers": receivers, "observed_traces": recorded})
            yield compare(what, cluster, given, 0, may_refuse=True)


main("a_site_called_inf_drops_all_names", findings())
