"""`adhex inputs ID --out DIR`, where DIR exists and is empty, as from mktemp -d or `--out .`. In
the control DIR is new."""

import os
from pathlib import Path

import numpy as np
from cases.callers.kit import write
from cases.clients.desk import CONTROL, scratch, small, times, verdict
from cases.harness.cluster import cluster

with scratch(), cluster(nodes=1) as c:
    np.save("lat.npy", times())
    id = c.one("submit", write("job.json", small(observed="lat.npy").keys))["id"]
    os.mkdir("result")
    c.one("result", id, "--out", "result")  # An empty folder will do for a result.
    folder = Path("inputs")
    if not CONTROL:
        folder.mkdir()
    code, lines = c("inputs", id, "--out", folder)
    faults = (
        []
        if (folder / "observed_0.npy").exists()
        else [f"exit code {code}, and nothing is written: {lines[-1]['error'][:70]}"]
    )
verdict(faults, "the inputs are written")
