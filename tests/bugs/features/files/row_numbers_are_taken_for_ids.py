"""Receivers and their recording are frames with a row for each, and pandas' own row numbers. The
same rows are chosen from both, so they stay in the same order, and 0.2.0 ran them so. The control
resets the recording's index."""

import adhex
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        picks = [0, 0, 1, 2, 3]
        places = pd.DataFrame(RECEIVERS, columns=list("xyz")).iloc[picks].reset_index(drop=True)
        traces = pd.DataFrame(truth(cluster)[1].T[picks])
        named = places.assign(name=[5, 2, 1, 4, 3])
        for what, receivers, may_refuse in [
            ("both without the first row", named.iloc[1:], True),
            ("both sorted by x", places.sort_values("x"), False),
        ]:
            recorded = traces.loc[receivers.index]
            recorded = recorded.reset_index(drop=True) if CONTROL else recorded
            given = job({"receivers": receivers, "observed_traces": recorded})
            yield compare(what, cluster, given, 0, may_refuse)


main("row_numbers_are_taken_for_ids", findings())
