"""A node runs the same fit again and again. Each time, one bit flips in one of the places where its
memory holds a number of the job. Every run must end with the undisturbed digest.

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

NUMBERS = {
    "sigma_t": 0.1234567,
    "dt": 0.0498765,
    "spacing": 0.2512345,
    "threshold": 0.5012345,
    "tau_in": 0.3012345,
    "amplitude": 0.5123456,
    "bound": 0.4012345,
}
SHAPE = (32, 32, 8)
MOST_TURNS = 30  # Freed memory holds some numbers thousands of times.

with tempfile.TemporaryDirectory() as name:
    root = Path(name)
    os.environ.update(ADHEX_CLUSTER=str(root / "c/cluster.toml"), ADHEX_ACCEPT="all")
    np.save(root / "times.npy", np.linalg.norm(np.indices(SHAPE), axis=0) / 1.4)
    site = {"center": [1, 1, 1], "radius": 1.5, "duration": 2, "amplitude": NUMBERS["amplitude"]}
    bounds = {"sigma_l": [0.05, NUMBERS["bound"]]}
    job = {
        "kind": "fit",
        "grid": {"shape": SHAPE, "spacing": NUMBERS["spacing"]},
        "time": {"dt": NUMBERS["dt"], "steps": 900},
        "tissue": {"sigma_l": 0.28, "sigma_t": NUMBERS["sigma_t"]},
        "model": {key: NUMBERS[key] for key in ("threshold", "tau_in")},
        "beat": [{"observed": "times.npy", "stimulus": [site]}],
        "fit": {"parameters": ["sigma_l"], "bounds": bounds, "iterations": 12},
    }
    (root / "job.json").write_text(json.dumps(job))
    assert adhex("cluster", "up", "--dir", root / "c", "--nodes", 1, "--threads", 1)
    wrong = []
    try:
        calm = adhex("result", adhex("submit", root / "job.json")["id"], "--out", root / "calm")
        node = int((root / "c/nodes/n0/pid").read_text())
        for key, number in NUMBERS.items():
            for turn in range(MOST_TURNS):
                id = adhex("submit", root / "job.json")["id"]
                assert until(lambda id=id: adhex("status", id).get("evaluation"), 60, pause=0.01)
                with stopped(node):
                    places = places_of(number, node)
                    if turn < len(places) and "control" not in sys.argv:
                        flip(places[turn], node)
                result = adhex("result", id, "--out", root / str(id))
                if not result or result["digest"] != calm["digest"]:
                    wrong.append(key)
                print(key, turn, "recoveries:", result and len(result["recoveries"]), flush=True)
                adhex("remove", id)
                if turn + 1 >= len(places):
                    break
    finally:
        adhex("cluster", "down", "--dir", root / "c")
    conclude(wrong and f"a flip changed or lost the result: {wrong}", "every digest was right")
