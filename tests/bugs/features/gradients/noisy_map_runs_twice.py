"""A gradient of a masked sheet whose recordings are its own map with 0.3 ms of noise. In the
control they are also 5% late."""

import numpy as np
from cases.files.probe import main, sheet, with_beat
from cases.numerics.jobs import run
from cases.readers.kit import CONTROL

SHAPE = (260, 160, 1)


def findings():
    x, y, _ = np.indices(SHAPE)
    job = sheet(SHAPE, 200, accept=["all"])
    job["grid"]["mask"] = np.hypot(x - 130, y - 80) > 40
    times = run(job).arrays["activation_0"]
    noise = 0.3 * np.random.default_rng(0).normal(size=SHAPE)
    job = with_beat(job, observed=(1.05 if CONTROL else 1) * times + noise) | {"kind": "gradient"}
    reruns = run(job).info["dense_reruns"]
    yield reruns == 0, f"it has {reruns} dense reruns"


main("noisy_map_runs_twice", findings())
