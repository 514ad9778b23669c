"""A DataFrame has a row for each receiver, under the unnamed index 4, 2, 1, 3.

The rows are taken as they stand. Right: they are sorted, or refused, as such columns are.
The control has them in order.
"""

import adhex
import pandas as pd
from cases.connectors.kit import CONTROL, job, judge

RECEIVERS = [[-1, 1, 0], [2, -1, 0], [1, 2, 0], [3, 1, 0]]

with adhex.Cluster(threads=1) as cluster:
    traces = pd.DataFrame(
        cluster.run(job("forward", receivers=RECEIVERS)).traces(0)[:, ::20], index=[1, 2, 3, 4]
    )
    try:
        loss = cluster.run(
            job(
                receivers=RECEIVERS, observed_traces=traces if CONTROL else traces.loc[[4, 2, 1, 3]]
            )
        ).loss
    except adhex.BadInputError:
        loss = None
judge(26, {"the index 4, 2, 1, 3": loss})
