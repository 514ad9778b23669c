"""Gradients whose terms cancel, as where a trace's sum has a slow adjoint beside a fast wave."""

import numpy as np
import pytest
from model_jobs import assert_matches_reference, save

CELLS, STEPS = 300, 12000


@pytest.mark.parametrize("blocks", [1, 3])
def test_the_gradient_of_a_traces_sum_matches_the_reference(blocks, tmp_path):
    speed = 1500 + 30 * np.sin(np.arange(CELLS) * 2 * np.pi / 100).reshape(CELLS, 1, 1)
    source = {"center": [150, 0, 0], "radius": 0.1, "frequency": 150, "amplitude": 1}
    ones = save(tmp_path, "ones", np.ones((1, STEPS)))
    job = {
        "kind": "gradient",
        "differentiate": ["speed"],
        "grid": {"shape": [CELLS, 1, 1], "spacing": 1, "blocks": [blocks, 1, 1]},
        "time": {"dt": 3e-5, "steps": STEPS},
        "model": {"name": "acoustic", "speed": save(tmp_path, "speed", speed)},
        "beat": [{"stimulus": [source], "receivers": [[180, 0, 0]], "cotangent": ones}],
    }
    assert_matches_reference(tmp_path, job)


@pytest.mark.parametrize("blocks", [1, 2])
def test_so_does_that_on_a_ring_whose_adjoint_grows_without_end(blocks, tmp_path):
    speed = 1500 * np.random.default_rng(0).uniform(0.9, 1, (40, 1, 1))
    source = {"center": [8, 0, 0], "radius": 0.2, "frequency": 150, "amplitude": 1}
    ones = save(tmp_path, "ones", np.ones((1, 50000)))
    grid = {"shape": speed.shape, "spacing": 1, "periodic": [True, False, False]}
    job = {
        "kind": "gradient",
        "differentiate": ["speed", "damping"],
        "grid": grid | {"blocks": [blocks, 1, 1]},
        "time": {"dt": 1e-4, "steps": 50000},
        "model": {"name": "acoustic", "speed": save(tmp_path, "speed", speed)},
        "beat": [{"stimulus": [source], "receivers": [[17.3, 0, 0]], "cotangent": ones}],
    }
    assert_matches_reference(tmp_path, job)


def test_so_does_that_of_two_long_beats_that_pull_against_each_other(tmp_path):
    """A hundredth of either's gradient is left, so the reference needs accurate sums too."""
    stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    times = 0.5 * np.indices((48, 4, 1))[0]
    observed = save(tmp_path, "times", times)
    job = {
        "kind": "gradient",
        "accept": ["clock"],
        "differentiate": ["sigma_l", "tau_in"],
        "grid": {"shape": times.shape, "spacing": 0.25},
        "time": {"dt": 0.002, "steps": 15000},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.12, "fibres": [3, 1, 0]},
        "beat": [
            {"stimulus": [stimulus], "observed": observed, "offset": offset}
            for offset in (10000, -10100)
        ],
    }
    assert_matches_reference(tmp_path, job)
