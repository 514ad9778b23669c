"""What these cases share. ADHEX names the program."""

import json
import sys
import time
from pathlib import Path

import numpy as np

CONTROL = "control" in sys.argv[1:]


def until(test, limit, pause=0.05):
    end = time.monotonic() + limit
    while not (value := test()) and time.monotonic() < end:
        time.sleep(pause)
    return value


def paced(shape, steps, beats=1, **keys):
    stimuli = [
        {"center": [0.25 * beat, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
        for beat in range(beats)
    ]
    return {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": list(shape), "spacing": 0.25},
        "time": {"dt": 0.05, "steps": steps},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"stimulus": [stimulus]} for stimulus in stimuli],
        **keys,
    }


def long_fit(folder, shape=(24, 20, 1), steps=500):
    """It gains for hundreds of iterations."""
    job = paced(
        shape,
        steps,
        kind="fit",
        fit={
            "parameters": ["sigma_l", "sigma_t"],
            "bounds": {"sigma_l": [0.05, 0.45], "sigma_t": [0.02, 0.2]},
            "iterations": 3000,
            "regulariser": "smoothness",
            "smoothness": 1e-5,
            "pinned": True,
            "screen": False,
        },
    )
    np.save(
        folder / "times.npy",
        0.25 * np.linalg.norm(np.indices(shape), axis=0) / 0.45
        + np.random.default_rng(1).normal(0, 0.3, shape),
    )
    job["beat"][0]["observed"] = "times.npy"
    (folder / "fit.json").write_text(json.dumps(job))
    return folder / "fit.json"


def verdict(failure, good):
    name = Path(sys.argv[0]).stem
    print(f"{name} FAILS: {failure}" if failure else f"{name} holds: {good}")
    sys.exit(1 if failure else 0)
