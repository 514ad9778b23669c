"""Traces are a DataFrame whose columns are headed by the receivers' depths in mm. The job.json
of Result.save() must give the result's digest. The control's columns have names."""

import json
import subprocess
from pathlib import Path

import adhex
import pandas
from cases.clients.desk import CONTROL, STIMULUS, scratch, small, verdict
from cases.harness.cluster import ADHEX

faults = []
with scratch(), adhex.Cluster(threads=1) as local:
    beat = {"receivers": [[1, 1, 0.25], [2.5, 2, 0.5], [4, 1, 0.75]], "stimulus": [STIMULUS]}
    recorded = local.run(small(kind="forward", beat=[beat], tissue={"sigma_l": 0.28})).traces(0)[
        :, ::10
    ]
    table = pandas.DataFrame(recorded.T, columns=["a", "b", "c"] if CONTROL else [0.25, 0.5, 0.75])
    result = local.run(
        small(beat=[beat | {"observed_traces": table}], time={"trace_interval": 0.5})
    )
    result.save("saved")
    run = subprocess.run(
        [ADHEX, "run", "saved/job.json", "--out", "again", "--threads", "1"],
        capture_output=True,
        text=True,
    )
    if run.returncode != 0:
        faults.append(f"its job.json is refused: {run.stderr.strip()[-200:]}")
    elif (again := json.loads(Path("again/result.json").read_text()))["digest"] != result.digest:
        faults.append(
            f"its job.json gives the loss {again['loss']:.4g} for {result.loss:.4g}, with exit "
            f"code 0 and the notes {again['notes']}"
        )
verdict(faults, "the saved job gives the same digest")
