"""SIGTERM to `run --archive` of a long gradient, whose mask has a small island in another block.

The archive must then have a step. The control leaves the island out. `--archive-every 300` only
keeps a regular save from coming in time by chance.
"""

import json
import os
import subprocess
import time
from pathlib import Path

import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict

with folder():
    mask = np.zeros((1280, 768, 1), np.uint8)
    mask[:600] = 1
    mask[1200:1260, 50:110] = not CONTROL
    np.save("mask.npy", mask)
    job = {
        "kind": "gradient",
        "grid": {"mask": "mask.npy", "spacing": 0.25, "blocks": [2, 1, 1]},
        "time": {"dt": 0.02, "steps": 100000, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.15},
        "resources": {"memory_per_node": "2GiB"},
        "beat": [{"stimulus": [sphere(5, 5)], "cotangent": 1.0}],
    }
    Path("job.json").write_text(json.dumps(job))
    words = "run job.json --out result --archive archive --archive-every 300 --threads 2 --json"
    run = subprocess.Popen(
        [os.environ["ADHEX"], *words.split()],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        while not list(Path("archive").glob("*/inputs-*.entry")):
            assert run.poll() is None, run.stdout.read()
            time.sleep(0.1)
        time.sleep(5)
        run.terminate()
        told = time.monotonic()
        said = json.loads(run.communicate(timeout=150)[0]).get("error")
    finally:
        run.kill()
    waited = time.monotonic() - told
    assert said, "the job ended before the signal took effect"
    has_step = bool(list(Path("archive").glob("*/progress-*.entry")))
verdict(has_step, f"{waited:.0f} s after SIGTERM it exited with {run.returncode}: {said}")
