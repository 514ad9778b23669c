"""The receivers' table has a column `name` with channel numbers from 0, and is sorted by
position. The recording has a column for each channel, under its number. As a DataFrame, or as
the CSV file that pandas writes, it goes to the wrong receivers. In the control the channels are
called ch0, ch1 and ch2."""

import adhex
import pandas
from cases.clients.desk import CONTROL, STIMULUS, or_refused, scratch, small, verdict

faults, name = [], (lambda n: f"ch{n}") if CONTROL else int
with scratch(), adhex.Cluster(threads=1) as local:
    receivers = pandas.DataFrame(
        {"name": [name(n) for n in (2, 0, 1)], "x": [2, 3, 4.0], "y": 1.0, "z": 0.5}
    )
    beat = {"stimulus": [STIMULUS], "receivers": receivers}
    traces = pandas.DataFrame(
        local.run(small(kind="forward", beat=[beat])).traces(0).T,
        columns=receivers["name"].tolist(),
    ).sort_index(axis=1)
    traces.to_csv("traces.csv")
    for form, given in (("in memory", traces), ("as a file", "traces.csv")):
        result = or_refused(
            lambda given=given: local.run(small(beat=[beat | {"observed_traces": given}]))
        )
        assert result or not CONTROL
        if result and result.loss > 1e-20:
            faults.append(
                f"{form}, the job's own traces have the loss {result.loss:.3f}, with the notes "
                f"{result.info['notes']}"
            )
verdict(faults, "each trace goes to the receiver of its name, or is refused")
