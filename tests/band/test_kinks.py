"""A crossing that lies in one step with sleeping tiles, and in another without them."""

import numpy as np
import pytest
from test_sleeping import Run, dense, error

DT = 0.04
CELL = (150, 5, 0)


def sheet(sigma_l, steps, tolerance, score):
    stimulus = {"center": [1, 1, 0], "radius": 2, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "gradient" if score else "forward",
        "accept": ["all"],
        "grid": {"shape": [200, 12, 1], "spacing": 0.2, "blocks": [2, 1, 1]},
        "time": {"dt": DT, "steps": steps, "tolerance": tolerance},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.15, "fibres": [2, 1, 0]},
        "beat": [{"stimulus": [stimulus]} | score],
    }


def dense_times(folder, sigma_l):
    return Run(folder, dense(sheet(sigma_l, 2000, 1e-12, {}))).times


def just_in_time(folder, early):
    """A conductivity with which the dense run's CELL crosses `early` ms before a step's end, and
    the steps until then. A band may delay the front or hasten it."""
    time = dense_times(folder, 0.3)[CELL]
    steps = round(time / DT)
    goal = steps * DT - early
    last, sigma_l, last_miss = 0.3, 0.3001, time - goal
    for _ in range(10):
        miss = dense_times(folder, sigma_l)[CELL] - goal
        if abs(miss) < abs(early):
            return sigma_l, steps
        last, sigma_l = sigma_l, sigma_l - miss * (sigma_l - last) / (miss - last_miss)
        last_miss = miss
    raise AssertionError("the secants do not converge")


def assert_near_dense(folder, job):
    run, reference = Run(folder, job, "--nodes", 2), Run(folder, job, "--reference")
    assert run.share == reference.share
    for name, values in Run(folder, dense(job)).arrays.items():
        assert error(run.arrays[name], values) <= job["time"]["tolerance"], name
        assert error(run.arrays[name], reference.arrays[name]) <= 1e-12, name
    return run


@pytest.mark.parametrize("early", [1e-13, -1e-13])
@pytest.mark.parametrize(("tolerance", "key"), [(1e-8, "observed"), (1e-5, "cotangent")])
def test_the_gradient_does_not_jump(tolerance, key, early, tmp_path):
    sigma_l, _ = just_in_time(tmp_path, early)
    times = dense_times(tmp_path, sigma_l)
    np.save(tmp_path / "observed.npy", 0.8 * times)
    np.save(tmp_path / "cotangent.npy", 1.0 * (times == times[CELL]))
    assert_near_dense(tmp_path, sheet(sigma_l, 2000, tolerance, {key: f"{key}.npy"}))


def test_a_jump_within_the_tolerance_costs_no_second_run(tmp_path):
    sigma_l, _ = just_in_time(tmp_path, 1e-13)
    times = dense_times(tmp_path, sigma_l)
    np.save(tmp_path / "cotangent.npy", np.where(times == times[CELL], 0.01, 1))
    job = sheet(sigma_l, 2000, 1e-4, {"cotangent": "cotangent.npy"})
    assert assert_near_dense(tmp_path, job).share < 1


@pytest.mark.parametrize("early", [1e-13, -1e-13])
def test_both_maps_agree_on_a_cell_that_crosses_as_the_run_ends(early, tmp_path):
    sigma_l, steps = just_in_time(tmp_path, early)
    times = assert_near_dense(tmp_path, sheet(sigma_l, steps, 1e-5, {})).times
    assert np.isnan(times[CELL]) == (early < 0)


def test_a_crossing_that_both_runs_put_in_one_step_costs_no_dense_run(tmp_path):
    sigma_l, _ = just_in_time(tmp_path, 1e-11)  # The two runs' times agree to 1e-13 ms.
    np.save(tmp_path / "observed.npy", 0.8 * dense_times(tmp_path, sigma_l))
    assert Run(tmp_path, sheet(sigma_l, 2000, 1e-12, {"observed": "observed.npy"})).share < 1
