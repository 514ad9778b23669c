"""A uniform sheet with an ECG, for the cases of stopped and continued fits."""

import logging
import sys
import time

import adhex
import numpy as np
from scipy import signal

logging.getLogger("adhex").setLevel(logging.ERROR)
CONTROL = "control" in sys.argv
TRUE = 0.6  # sigma_l everywhere
ECG_TRUST = (
    0.25  # An ECG gives at most 0.5. The project's own benchmark calls a cell trusted above this.
)


def causal(order, hertz):
    return lambda rows: signal.sosfilt(signal.butter(order, hertz, fs=1000, output="sos"), rows)


def zero_phase(order, hertz):
    sections = signal.butter(order, hertz, fs=1000, output="sos")
    return lambda rows: signal.sosfiltfilt(sections, np.pad(rows, [(0, 0), (200, 200)], "edge"))[
        :, 200:-200
    ]


def ecg_fit(cluster, seed, recorder, noise, pinned, **beat):
    """A fit of "scale" to eight far electrodes. `noise` is a share of the largest value."""
    dice = np.random.default_rng(seed)
    positions = dice.uniform([-30, -30, 15], [50, 50, 40], (8, 3))
    center = [*dice.uniform(2, 13, 2).round(1).tolist(), 0]
    site = {"center": center, "radius": 2, "amplitude": 0.9, "duration": 2, "pinned": pinned}
    truth = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": [28, 28, 1], "spacing": 0.6, "blocks": [1, 1, 1]},
            "time": {"duration": 70, "trace_interval": 1},
            "tissue": {"sigma_l": TRUE, "sigma_t": TRUE / 2},
            "signals": {"positions": positions},
            "beat": [{"stimulus": [site]}],
        }
    )
    rows = recorder(cluster.run(truth).signals())
    (
        dice.integers(2),
        dice.choice(4),
        dice.choice(4),
        dice.choice(3),
    )  # The search for these inputs drew four more.
    rows = dice.normal(rows, noise * abs(rows).max())
    return truth.replace(
        kind="fit",
        tissue={"sigma_l": 0.5, "sigma_t": 0.25},
        beat=[{"stimulus": [site], "observed_signals": rows, **beat}],
        fit={"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}},
    )


def await_phase(future, *names):
    """Raises if the fit ends first."""
    while (status := future.status())["state"] in ("queued", "running"):
        if status.get("fit_phase") in names:
            return status
        time.sleep(0.005)
    raise RuntimeError(f"the fit was never seen in {names}")


def judge(result):
    """Whether it converged, the share of cells that are over 20% off and trusted, and both in
    words."""
    ratio, verdict = result["sigma_l"] / TRUE, result.info["verdict"]
    wrong = ((abs(ratio - 1) > 0.2) & (result["trust"] > ECG_TRUST)).mean()
    words = (
        f"the median conductivity is {np.median(ratio):.2f} of the true one, {wrong:.0%} of the "
        f"cells "
        f"are false and trusted, and the verdict is {verdict[:150]!r}"
    )
    return verdict.startswith("Converged"), wrong, words


def end(name, fails, words):
    print(f"{name} {'FAILS' if fails else 'holds'}: {words}")
    sys.exit(int(fails))


def times_fit(cluster, **fit):
    """A fit of "scale" to 150 points on a sheet with a scar."""
    dice = np.random.default_rng(1)
    x, y = 0.5 * np.indices((32, 32, 1))[:2]
    sigma = np.where(np.hypot(x - 10, y - 9) < 3, 0.18, 0.45)
    site = {"center": [4, 4, 0], "radius": 2, "amplitude": 0.9, "duration": 2}
    truth = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": [32, 32, 1], "spacing": 0.5},
            "time": {"duration": 55},
            "tissue": {"sigma_l": sigma, "sigma_t": sigma},
            "beat": [{"stimulus": [site]}],
        }
    )
    times = cluster.run(truth).activation()
    cells = dice.choice(np.argwhere(np.isfinite(times)), 150, replace=False)
    points = np.column_stack([0.5 * cells, dice.normal(times[tuple(cells.T)], 0.1)])
    return truth.replace(
        kind="fit",
        tissue={"sigma_l": 0.4, "sigma_t": 0.4},
        beat=[{"stimulus": [site], "observed": points}],
        fit={"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}, **fit},
    )
