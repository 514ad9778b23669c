"""Electrodes with 0.1 ms of noise and no wrong annotation. A scar lies in a cube that is held
out, so the fit can't predict the times on it. `held_out_rms` must be within a factor of 1.5 of
the RMS residual of the points that were held out. The control has no scar."""

import collections
import tempfile

import numpy as np
from cases.hints.kit import pace, run_in, sound
from cases.models.own import CONTROL
from cases.numerics.jobs import finish, run
from scipy.ndimage import map_coordinates

SHAPE, H = (80, 80, 1), 0.25
X, Y, _ = np.indices(SHAPE) * H
FORWARD = {
    "kind": "forward",
    "grid": {"shape": SHAPE, "spacing": H},
    "time": {"dt": 0.05, "steps": 1400},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
    "beat": [{"stimulus": [pace(2, 2, pinned=True)]}],
}


def fit_of(times, count, seed, **keys):
    random = np.random.default_rng(seed)
    places = np.column_stack([random.random((count, 2)) * 79, np.zeros(count)])
    read = map_coordinates(times, places.T, order=1) + random.normal(0, 0.1, count)
    table = {
        "parameters": ["scale"],
        "bounds": {"scale": [0.02, 2]},
        "held_out": 0.2,
        "held_out_patch": 4,
        "held_out_seed": seed,
    }
    return FORWARD | {
        "kind": "fit",
        "fit": table | keys,
        "beat": [FORWARD["beat"][0] | {"electrodes": np.column_stack([H * places, read])}],
    }


said, wrong = [], 0
with tempfile.TemporaryDirectory() as root:
    healthy = run(FORWARD).arrays["activation_0"]
    for count, seed in (300, 4), (600, 1), (1500, 3):
        draw = sound(run_in(root, fit_of(healthy, count, seed, iterations=0, screen=False))).rows
        held = [i for i, row in enumerate(draw) if row["role"] == "held out"]
        cubes = collections.Counter(
            (float(draw[i]["x"]) // 4, float(draw[i]["y"]) // 4) for i in held
        )
        x, y = next(cube for cube, _ in cubes.most_common() if sum(cube) >= 3)
        sigma = np.where(
            np.hypot(X - 4 * x - 2, Y - 4 * y - 2) < 1.5, 0.3 if CONTROL else 0.009, 0.3
        )
        times = run(FORWARD | {"tissue": {"sigma_l": sigma, "sigma_t": sigma}}).arrays[
            "activation_0"
        ]
        fitted = sound(run_in(root, fit_of(times, count, seed, iterations=20)))
        rows = [fitted.rows[i] for i in held if fitted.rows[i]["role"] != "left out"]
        true = np.sqrt(np.mean([float(row["residual"]) ** 2 for row in rows]))
        stated = fitted.info["beats"][0]["held_out_rms"]
        wrong += true > 1.5 * stated
        said.append(
            f"held_out_rms is {stated:.3g} ms, and the {len(rows)} held-out points are "
            f"{true:.3g} ms off "
            f"({sum(row['role'] == 'set aside' for row in rows)} were set aside)"
        )
finish(not wrong, "; ".join(said))
