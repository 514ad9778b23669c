"""What the cases of this folder share."""

import json
import re
import signal
import subprocess

import numpy as np
from cases.bounds.kit import BALL
from cases.known.kit import ADHEX


def start(folder, noise_seed):
    """A fit that outlasts the case, with an archive."""
    shape = (32, 24, 4)
    x, y, _ = 0.25 * np.indices(shape)
    noise = np.random.default_rng(noise_seed).normal(0, 0.1, shape)
    np.save(folder / "times.npy", np.hypot(x / 0.5, y / 0.3) + noise)
    keys = {
        "kind": "fit",
        "accept": ["all"],
        "grid": {"spacing": 0.25},
        "time": {"dt": 0.025, "steps": 2000},
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.1},
        "beat": [{"observed": "times.npy", "stimulus": [BALL]}],
        "fit": {
            "parameters": ["sigma_l"],
            "bounds": {"sigma_l": [0.02, 0.6]},
            "iterations": 5000,
            "smoothness": 0,
            "pinned": True,
        },
    }
    (folder / "job.json").write_text(json.dumps(keys))
    words = [
        "run",
        "job.json",
        "--out=out",
        "--archive=archive",
        "--archive-every=0",
        "--threads=1",
    ]
    return subprocess.Popen([ADHEX, *words], cwd=folder, stderr=subprocess.PIPE, text=True)


def run_to(folder, iteration, noise_seed=0):
    """Ends the fit once it has shown that iteration. Gives the one that it went on from, or 0."""
    process, said = start(folder, noise_seed), ""
    for line in process.stderr:
        said += line
        if line.split()[0] == str(iteration):
            break
    process.send_signal(signal.SIGTERM)
    assert "Its archive has iteration" in process.communicate()[1], said
    taken = re.search(r"taken from the archive: iteration (\d+)", said)
    return int(taken[1]) if taken else 0
