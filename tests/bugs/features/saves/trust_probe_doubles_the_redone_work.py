"""A node dies while a coarse fit works out its trust. The recovery's `redone_cell_steps` must
not be far above what `effort` shows the job to have computed beyond its undisturbed run."""

import os
import time

import numpy as np
from cases.harness.cluster import cluster
from cases.known.kit import end, run

STEPS = 3000
with cluster(4) as c:
    os.chdir(c.root)
    x, y = np.indices((160, 144)) / 160
    np.save("true.npy", 0.22 + 0.06 * np.sin(5 * x) * np.cos(4 * y))
    keys = {
        "kind": "forward",
        "grid": {"shape": [160, 144, 1], "spacing": 0.125, "blocks": [2, 2, 1]},
        "time": {"dt": 0.02, "steps": STEPS, "dense": True},
        "tissue": {"sigma_l": "true.npy", "sigma_t": "true.npy"},
        "beat": [
            {"stimulus": [{"center": [10, 9, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]}
        ],
    }
    assert run(keys, "truth")[1]
    np.save(
        "lat.npy",
        np.load("truth/activation_0.npy") + np.random.default_rng(0).normal(0, 0.1, (160, 144, 1)),
    )
    keys["beat"][0]["observed"] = "lat.npy"
    keys |= {
        "kind": "fit",
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.25},
        "fit": {
            "parameters": ["scale"],
            "bounds": {"scale": [0.4, 1.3]},
            "iterations": 2,
            "coarse": 2,
        },
    }
    calm = run(keys, "calm")[1]
    last, cells = calm["history"][-1]["evaluations"], calm["job"]["simulated_cells"]
    for attempt in range(4):
        id = c.one("submit", "calm.json")["id"]
        seen = c.until(
            id,
            lambda s: s["state"] == "done" or (s["phase"] == "coarse" and s["evaluation"] >= last),
            limit=150,
        )
        c.kill(*[node for node in seen["nodes"] if node != seen["leader"]][:1])
        result = c.one("result", id, "--out", f"out-{attempt}", limit=150)
        if any(r["evaluation"] >= last for r in result["recoveries"]):
            break
        c.up()
        time.sleep(2)
    else:
        raise AssertionError("no fault fell into the probes")
extra = (result["effort"]["cell_steps"] - calm["effort"]["cell_steps"]) // cells
reported = sum(r["redone_cell_steps"] for r in result["recoveries"]) // cells
said = f"the job computed {extra} steps more than undisturbed, and reports {reported} as redone"
end([said] * (reported > extra + STEPS // 4), said)
