"""A wave is judged by the speeds between its source and its receiver."""

import json

import numpy as np
import pytest
from harness import adhex_json


@pytest.mark.parametrize(
    ("source", "receivers", "slow"),
    [
        (290, [310], True),
        (100, [120], False),
        (270, [5, 310, 200], True),  # The farthest receiver is reached through fast cells.
        (275, [325], True),  # Both ends lie outside the patch.
    ],
)
def test_a_small_slow_patch_is_doubted_if_a_wave_crosses_it(source, receivers, slow, tmp_path):
    speed = np.full((600, 600, 1), 1500.0)
    speed[280:320, 280:320] = 500
    np.save(tmp_path / "speed.npy", speed)
    pulse = {"center": [source, 300, 0], "radius": 0.01, "amplitude": 1, "frequency": 130}
    job = {
        "kind": "forward",
        "grid": {"shape": speed.shape, "spacing": 1},
        "time": {"dt": 2.5e-5, "duration": 0.12},
        "model": {"name": "acoustic", "speed": "speed.npy"},
        "beat": [{"receivers": [[x, 300, 0] for x in receivers], "stimulus": [pulse]}],
    }
    (tmp_path / "job.json").write_text(json.dumps(job))
    said = adhex_json("check", tmp_path / "job.json", code=2 if slow else 0)
    assert ("grid is coarse" in str(said)) == slow
