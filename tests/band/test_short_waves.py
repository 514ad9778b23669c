"""A front that crosses the fibres is screened from the grid's shortest waves too."""

import numpy as np
import pytest
from test_sleeping import Run, command, dense, error, runs_once_with_dense_bits
from test_steady import recorded


def crossed(shape, spacing, along, across, time, **site):
    stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5} | site
    return {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": shape, "spacing": spacing},
        "time": time,
        "tissue": {"sigma_l": along, "sigma_t": across, "fibres": [0, 1, 0]},
        "beat": [{"stimulus": [stimulus]}],
    }


@pytest.mark.parametrize(
    ("length", "along", "across", "step", "freezes"),
    [
        (40, 0.6, 0.031, {"dt": 0.0435}, False),
        (56, 0.3, 0.02, {"dt": 0.0813}, False),
        (56, 0.3, 0.02, {}, False),
        (120, 0.3, 0.02, {}, True),
    ],
)
def test_it_keeps_the_dense_bits_with_any_step(length, along, across, step, freezes, tmp_path):
    job = crossed([length, 16, 1], 0.2, along, across, {"duration": 2 * length} | step)
    job["beat"][0]["cotangent"] = 1
    run = runs_once_with_dense_bits(tmp_path, job)
    assert run.share < (0.7 if freezes else 1.01)


@pytest.mark.parametrize(("tolerance", "pinned"), [(1e-12, False), (1e-9, True)])
def test_far_from_a_fit_it_keeps_its_tolerance(tolerance, pinned, tmp_path):
    time = {"duration": 62, "dt": 0.0656, "tolerance": tolerance}
    job = crossed([40, 32, 1], 0.25, 0.6, 0.04, time, center=[0.7, 0, 0], radius=2, pinned=pinned)
    x, y, _ = np.indices((40, 32, 1))
    points = (x % 4 == 1) & (y % 7 == 2)
    job = recorded(tmp_path, job, lambda times: np.where(points, -0.2 * times, np.nan))
    run = Run(tmp_path, job)
    for name, values in Run(tmp_path, dense(job)).arrays.items():
        assert error(run.arrays[name], values) <= tolerance, name


def test_no_equal_bits_are_claimed_where_strong_fibres_keep_differences_alive(tmp_path):
    """The step is short beside the plateau's damping. In the control the ratio is 3."""
    cells = {"tau_in": 0.448, "tau_out": 5, "tau_close": 274, "v_gate": 0.0955}
    for across, claims in (0.02, False), (0.16, True):
        job = crossed([64, 16, 1], 0.1125, 0.48, across, {"dt": 0.016, "steps": 3000})
        job |= {"kind": "forward", "model": cells}
        assert ("bit for bit" in str(command("verify", tmp_path, job))) == claims


def test_a_wall_like_the_ventricles_keeps_them(tmp_path):
    job = crossed([64, 12, 12], 0.25, 0.35, 0.12, {"dt": 0.025, "steps": 2400})
    job = recorded(
        tmp_path, job, lambda times: np.random.default_rng(0).normal(0, 0.3, times.shape)
    )
    assert runs_once_with_dense_bits(tmp_path, job).info["error_estimates"][0]["rounding"] == 0
