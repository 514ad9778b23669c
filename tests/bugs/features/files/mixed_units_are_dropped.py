"""Each heading of a ten Tusscher recording has its unit, but one channel is in V and the others
in mV. No unit is applied. In the control all are in V. They are the job's own traces, so the
loss should be 0, or the table be refused."""

from pathlib import Path

import adhex
import pandas
from cases.clients.desk import CONTROL, STIMULUS, or_refused, scratch, small, verdict

faults, units = [], ["V", "V", "V"] if CONTROL else ["mV", "mV", "V"]
beat = {
    "stimulus": [STIMULUS | {"amplitude": 40}],
    "receivers": [[2, 1, 0], [2.5, 1, 0.3], [2, 1.5, 0.3]],
}
job = small(
    model={"name": "ten-tusscher"},
    grid={"spacing": 0.15},
    time={"dt": 0.005, "steps": 1600},
    beat=[beat],
)
with scratch(), adhex.Cluster(threads=1) as local:
    traces = local.run(job.replace(kind="forward")).traces(0)
    table = {
        f"{name} ({unit})": trace / (1000 if unit == "V" else 1)
        for name, unit, trace in zip("abc", units, traces, strict=False)
    }
    pandas.DataFrame(table).to_csv("traces.csv", index=False)
    result = or_refused(
        lambda: local.run(
            job.replace(beat=[beat | {"observed_traces": Path("traces.csv").absolute()}])
        )
    )
    assert result or not CONTROL
    if result and result.loss > 1e-20:
        faults.append(
            f"the job's own traces have the loss {result.loss:.3f}; notes: {result.info['notes']}"
        )
verdict(faults, "each unit is converted, or refused")
