"""A gradient must be the loss's slope at the scale on which it is used. A step function that jumps
passes every test with short differences, and fails this one."""

import numpy as np
import pytest
from harness import adhex, read_result
from model_jobs import AMPLITUDES, save, write

SHAPE, STEP = (200, 8, 1), 0.005


@pytest.mark.parametrize(
    ("model", "duration"),
    [("mitchell-schaeffer", 110), ("aliev-panfilov", 250), ("ten-tusscher", 50)],
)
def test_a_late_time_has_the_slope_of_differences_of_half_a_percent(model, duration, tmp_path):
    field = np.random.default_rng(0).uniform(0.7, 1.3, SHAPE)
    pulse = {"center": [0, 0, 0], "radius": 2, "duration": 2}
    beat = {
        "stimulus": [pulse | {"amplitude": AMPLITUDES.get(model, 0.5)}],
        "cotangent": save(tmp_path, "far_end", 1.0 * (np.indices(SHAPE)[0] >= 180)),
    }

    def run(scale):
        sigma = save(tmp_path, "sigma", 0.15 * scale * field)
        job = {
            "kind": "gradient",
            "grid": {"shape": SHAPE, "spacing": 0.125},
            "time": {"duration": duration, "dt": 0.02},
            "model": {"name": model},
            "tissue": {"sigma_l": sigma, "sigma_t": sigma},
            "beat": [beat],
        }
        out = tmp_path / f"at {scale}"
        adhex("run", write(tmp_path, "job", job), "--threads", 1, "--out", out)
        return out

    middle = run(1)
    assert not np.isnan(np.load(middle / "activation_0.npy")).any()
    slope = sum(np.sum(0.15 * field * np.load(middle / f"grad_sigma_{k}.npy")) for k in "lt")
    up, down = (read_result(run(1 + step))["loss"] for step in (STEP, -STEP))
    assert slope == pytest.approx((up - down) / (2 * STEP), rel=0.01)
