"""Runs that outlast the plateau, in which a front may come back beside old tissue.

ADHEX_HORIZON=FIRST-LAST asks for other seeds.
"""

import os

import numpy as np
import pytest
from test_sleeping import Run, near_dense, strip

FIRST, LAST = map(int, os.environ.get("ADHEX_HORIZON", "0-3").split("-"))


def test_tissue_that_a_stimulus_woke_across_a_cavity_may_activate_late(tmp_path):
    x, y, _ = np.indices((240, 24, 1))
    np.save(tmp_path / "mask.npy", (x > 220) | (y // 8 != 1))
    stimulus = {"lo": [0, 0, 0], "hi": [2, 1.4, 0], "duration": 2, "amplitude": 0.5}
    job = strip(
        grid={"shape": x.shape, "mask": "mask.npy"},
        time={"steps": 6000},
        beat=[{"stimulus": [stimulus], "cotangent": 1}],
    )
    for run in near_dense(tmp_path, job), Run(tmp_path, job | {"kind": "forward"}, "--reference"):
        assert run.times[0, -1, 0] > 200
        assert run.info["dense_reruns"] == 0
        assert run.share < 0.5


def winding_sheet(random, folder):
    """Two lanes that join at the far end. A cavity parts them, or a scar that leaks a little."""
    lane, wall = random.choice([5, 8, 8, 16]), random.choice([1, 3, 8, 8, 16])
    x, y, _ = np.indices((random.integers(150, 280), 2 * lane + wall, random.choice([1, 1, 2])))
    parts = (y >= lane) & (y < lane + wall) & (x < x.max() - 12)
    leak = random.choice([0, 0, 10 ** -random.uniform(2, 6), 10 ** -random.uniform(6, 20)])
    scar = abs(x - random.uniform(30, x.max())) < random.uniform(3, 20)
    scale = np.where(scar, random.choice([1, 0.3, 0.1, 0.03]), 1) * random.uniform(0.9, 1, x.shape)
    if leak:
        scale[parts] *= leak
        scale[np.roll(parts, 1, 1) & ~parts] *= random.choice([1, leak])
    fields = {"mask": ~parts | (leak > 0), "sigma_l": 0.3 * scale, "sigma_t": 0.1 * scale}
    for name, values in fields.items():
        np.save(folder / f"{name}.npy", values)
    spacing = random.uniform(0.2, 0.45)
    pulse = {"duration": 2, "amplitude": 0.5}
    stimuli = [pulse | {"lo": [0, 0, 0], "hi": [2, spacing * (lane - 1), 9]}]
    other = {"center": [spacing * random.uniform(0, x.max()), spacing * y.max(), 0], "radius": 1.5}
    late = {"start": random.uniform(0, 90), "amplitude": random.choice([0.5, 0.01])}
    stimuli += random.integers(2) * [pulse | other | late]
    return strip(
        accept=["all"],
        grid={"shape": x.shape, "spacing": spacing, "mask": "mask.npy"},
        time={"dt": 0.05, "steps": int(random.integers(4000, 11000))},
        model={"tau_close": random.choice([150.0, 150, 110, 220])},
        tissue={"sigma_l": "sigma_l.npy", "sigma_t": "sigma_t.npy"},
        beat=[{"stimulus": stimuli, "cotangent": 1}],
    )


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_a_random_front_that_comes_back_keeps_the_bound(seed, tmp_path):
    job = winding_sheet(np.random.default_rng([seed, 5]), tmp_path)
    near_dense(tmp_path, job)
    job["beat"][0].pop("cotangent")
    near_dense(tmp_path, job | {"kind": "forward"})
