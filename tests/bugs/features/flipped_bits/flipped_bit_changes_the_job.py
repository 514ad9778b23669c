"""One bit of `sigma_t` flips in the job's description, in the memory of the node that runs a fit.
The fit must end with its undisturbed digest, or give no result. The node has several copies of the
description, and the case can't tell which one its block reads, so it flips that bit in each.

It needs the right to trace its own node. `control` flips nothing."""

import json
import os
import sys
import tempfile
from pathlib import Path

import numpy as np
from cases.harness.hosts import until
from cases.harness.memory import adhex, flip, places_of, stopped
from cases.records.keepers import conclude

SIGMA_T = 0.1234567
SHAPE = (32, 32, 8)

with tempfile.TemporaryDirectory() as name:
    root = Path(name)
    os.environ.update(ADHEX_CLUSTER=str(root / "c/cluster.toml"), ADHEX_ACCEPT="all")
    np.save(root / "times.npy", np.linalg.norm(np.indices(SHAPE), axis=0) / 1.4)
    site = {"center": [1, 1, 1], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    job = {
        "kind": "fit",
        "grid": {"shape": SHAPE, "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 900},
        "tissue": {"sigma_l": 0.28, "sigma_t": SIGMA_T},
        "beat": [{"observed": "times.npy", "stimulus": [site]}],
        "fit": {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}, "iterations": 12},
    }
    (root / "job.json").write_text(json.dumps(job))
    assert adhex("cluster", "up", "--dir", root / "c", "--nodes", 1, "--threads", 1)
    try:
        calm = adhex("result", adhex("submit", root / "job.json")["id"], "--out", root / "calm")
        node = int((root / "c/nodes/n0/pid").read_text())
        id = adhex("submit", root / "job.json")["id"]
        assert until(lambda: adhex("status", id).get("evaluation"), 60, pause=0.01)
        with stopped(node):
            for place in [] if "control" in sys.argv else places_of(SIGMA_T, node):
                flip(place, node)
        result = adhex("result", id, "--out", root / "flipped")
    finally:
        adhex("cluster", "down", "--dir", root / "c")
    conclude(
        result and result["digest"] != calm["digest"] and "another result came, with exit code 0",
        "no wrong result came",
    )
