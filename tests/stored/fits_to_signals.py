"""The jobs of signals-N.tar.xz: a fit to signals and points, which releases prepare differently."""

import json
import re
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
from harness import PROGRAM, LastingCluster, adhex, wait_until

ITERATIONS = 12
KEYS = "done", "cancelled", "unfinished"  # Of the cluster's jobs 1, 2 and 3.


def write_fit(root: Path, name: str, change: Any = lambda _: None) -> Path:
    keys = json.loads((root / "fit.json").read_text())
    change(keys)
    (root / name).write_text(json.dumps(keys))
    return root / name


def write_files(root: Path) -> None:
    x, y, _ = 0.25 * np.indices((32, 24, 1))
    np.save(root / "true.npy", 0.25 - 0.15 * np.exp(-((x - 4) ** 2 + (y - 3) ** 2) / 3))
    beat = {"stimulus": [{"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]}
    keys = {
        "kind": "forward",
        "grid": {"shape": list(x.shape), "spacing": 0.25},
        "time": {"dt": 0.005, "duration": 30, "trace_interval": 0.5},
        "tissue": {"sigma_l": "true.npy", "sigma_t": "true.npy"},
        "signals": {"positions": [[1 + 2 * i, 1 + 2 * j, 1] for i in range(4) for j in range(3)]},
        "beat": [beat],
    }
    (root / "truth.json").write_text(json.dumps(keys))
    adhex("run", root / "truth.json", "--out", root / "truth", "--threads", 1)
    random = np.random.default_rng(1)
    signals = np.load(root / "truth/signals_0.npy")
    np.save(root / "signals.npy", random.normal(signals, 0.01 * signals.std()))
    times = random.normal(np.load(root / "truth/activation_0.npy"), 0.2)
    rows = np.column_stack([x.ravel(), y.ravel(), 0 * x.ravel(), times.ravel()])[::9]
    np.savetxt(root / "points.csv", rows, "%.3f", ",", header="x,y,z,lat", comments="")
    keys |= {
        "kind": "fit",
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.25},
        "beat": [beat | {"observed": "points.csv", "observed_signals": "signals.npy"}],
        "fit": {"parameters": ["scale"], "bounds": {"scale": [0.2, 1.5]}, "iterations": ITERATIONS},
    }
    (root / "fit.json").write_text(json.dumps(keys))
    subprocess.run(["rm", "-r", "truth", "truth.json", "true.npy"], cwd=root, check=True)


def leave_fits_to_signals(cluster: LastingCluster, root: Path) -> None:
    """`archive` is the job's own, and `vault` the cluster's. `history.json` is undisturbed."""
    write_files(root)
    fit = root / "fit.json"
    words = [PROGRAM, "run", fit, "--out=out", "--archive=archive", "--threads=1"]
    with subprocess.Popen(words, cwd=root, stderr=subprocess.PIPE, text=True) as run:
        next(line for line in run.stderr or () if re.search(r"^\D*[3-5] +\d+ ", line))
        run.terminate()
        assert re.search("has iteration [2-9]", run.communicate()[1])
    history = cluster.result(cluster.submit(fit, "--key", "done"), root / "out")["history"]
    (root / "history.json").write_text(json.dumps(history))
    subprocess.run(["rm", "-r", "out"], cwd=root, check=True)
    cluster.run("cancel", cluster.submit(fit, "--key", "cancelled"))
    cluster.submit(fit, "--key", "unfinished")
    wait_until(lambda: re.match("iteration [2-9]", cluster.json("status", 3)["archive"]["has"]))
    state = cluster.json("status", 3)["state"]
    cluster.cut_power()
    assert state == "running"
