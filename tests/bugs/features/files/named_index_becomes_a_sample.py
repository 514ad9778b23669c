"""Recorded traces are a DataFrame with a row for each receiver, whose index has a name, as
xarray's to_pandas() and pandas' pivot() make it. The row numbers become each trace's first
sample. In the control the index has no name. They are the job's own traces, so the loss should
be 0."""

import adhex
import pandas
from cases.clients.desk import CONTROL, STIMULUS, or_refused, scratch, small, verdict

faults, beat = [], {"stimulus": [STIMULUS], "receivers": [[3, 1, 0], [4, 1, 0.5], [2, 2, 0.5]]}
with scratch(), adhex.Cluster(threads=1) as local:
    traces = pandas.DataFrame(local.run(small(kind="forward", beat=[beat])).traces(0)[:, ::10])
    traces.index.name = None if CONTROL else "receiver"
    result = or_refused(
        lambda: local.run(
            small(time={"trace_interval": 0.5}, beat=[beat | {"observed_traces": traces}])
        )
    )
    assert result or not CONTROL
    if result and result.loss > 1e-20:
        faults.append(
            f"the job's own traces have the loss {result.loss:.4f}; notes: {result.info['notes']}"
        )
verdict(faults, "the index is no sample")
