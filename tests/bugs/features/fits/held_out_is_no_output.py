"""A fit holds out a fifth of a map. `outputs` must name every array of the folder, and Python's
Result must have them all."""

import os
from pathlib import Path

import adhex as package
from cases.known.kit import end, run, scratch

with scratch() as root:
    os.chdir(root)
    keys = {
        "kind": "forward",
        "grid": {"shape": [40, 32, 1], "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 900},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.15},
        "beat": [
            {"stimulus": [{"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]}
        ],
    }
    assert run(keys, "truth")[1]
    keys["beat"][0]["observed"] = "truth/activation_0.npy"
    keys |= {
        "kind": "fit",
        "fit": {
            "parameters": ["scale"],
            "bounds": {"scale": [0.3, 1.2]},
            "iterations": 2,
            "held_out": 0.2,
        },
    }
    _, info = run(keys, "fit")
    arrays = {file.stem for file in Path("fit").glob("*.npy")}
    with package.Cluster(nodes=1, threads=1) as cluster:
        cluster.run(package.Job.load("fit.json")).save("saved")
    saved = {file.stem for file in Path("saved").glob("*.npy")}
faults = [f"`outputs` lacks {sorted(arrays - set(info['outputs']))}"] * bool(
    arrays - set(info["outputs"])
)
faults += [f"Python's Result lacks {sorted(arrays - saved)}"] * bool(arrays - saved)
end(faults, f"{sorted(arrays)}")
