"""Aliev-Panfilov cells are made refractory by a slowly rising current that stays below the
threshold. A pulse then lifts most of a cable over the threshold, and they fall back at once. A
second wave follows. The map must be the dense run's. The control has no rising current."""

import numpy as np
from cases.models.own import CONTROL
from cases.numerics.jobs import error, finish, require_sleep, run, with_time


def job(model, length, gap, tail):
    stairs, end = 40, 1250
    weak = [
        {
            "lo": [0, 0, 0],
            "hi": [40, 1, 0],
            "start": 30 * i,
            "duration": end - 30 * i,
            "amplitude": 0.014 / stairs,
        }
        for i in range(stairs)
    ]
    pulses = [
        {"lo": [0, 0, 0], "hi": [length, 1, 0], "start": end - 4, "duration": 1, "amplitude": 0.45},
        {"lo": [0, 0, 0], "hi": [3.5, 1, 0], "start": end + gap, "duration": 2, "amplitude": 0.5},
    ]
    return {
        "kind": "forward",
        "grid": {"shape": [160, 2, 1], "spacing": 0.25},
        "time": {"duration": end + gap + tail},
        "model": {"name": "aliev-panfilov"} | model,
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
        "beat": [{"stimulus": ([] if CONTROL else weak) + pulses}],
    }


said, worst = [], 0
for name, keys in (
    ("default cells", job({}, 26, 100, 180)),
    ("epsilon = 0.001", job({"epsilon": 0.001}, 28, 100, 200)),
    ("epsilon = 0.0005", job({"epsilon": 0.0005}, 30, 130, 220)),
):
    found = run(keys)
    x, y = found.arrays["activation_0"], run(with_time(keys, dense=True)).arrays["activation_0"]
    worst = max(worst, error(x, y))
    said.append(
        f"{name}: {np.nanmax(abs(x - y)):.2g} ms off, {np.isnan(x).sum()} cells without a time "
        f"for {np.isnan(y).sum()}, {found.info['dense_reruns']} dense reruns"
    )
if worst <= 1e-12:
    require_sleep(
        {
            "kind": "forward",
            "grid": {"shape": [640, 8, 1], "spacing": 0.25},
            "time": {"duration": 250},
            "model": {"name": "aliev-panfilov"},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
            "beat": [
                {
                    "stimulus": [
                        {"lo": [0, 0, 0], "hi": [3.5, 2, 0], "duration": 2, "amplitude": 0.5}
                    ]
                }
            ],
        }
    )
finish(worst <= 1e-12, "; ".join(said))
