"""Jobs in which a premise of sleeping fails. Each must end as its dense run does."""

import numpy as np
import pytest
from test_sleeping import Run, command, dense, error, near_dense, paced, strip, tusscher


def assert_runs_densely(folder, job):
    full = Run(folder, dense(job))
    for run in Run(folder, job), Run(folder, job, "--reference"):
        assert run.info["dense_reruns"] == 1
        assert error(run.times, full.times) == 0


@pytest.mark.parametrize("amplitude", [10, 50])
def test_a_run_that_blew_up_has_no_result(amplitude, tmp_path):
    job = strip(kind="forward", beat=paced(amplitude=amplitude))
    job["grid"] = {"shape": [40, 30, 1], "spacing": 0.25}
    job["time"] = {"duration": 100}
    refusal = command("run", tmp_path, job, "--out", tmp_path / "out", "--threads", 1, code=3)
    assert "blew up" in refusal["error"]


def test_cells_that_fell_back_conduct_a_second_wave(tmp_path):
    def box(length, start, duration, amplitude):
        course = {"start": start, "duration": duration, "amplitude": amplitude}
        return {"lo": [0, 0, 0], "hi": [length, 1, 0]} | course

    rising = [box(40, 30 * i, 1250 - 30 * i, 0.014 / 40) for i in range(40)]
    job = strip(kind="forward", model={"name": "aliev-panfilov", "epsilon": 0.0005})
    job["grid"] = {"shape": [160, 2, 1], "spacing": 0.25}
    job["time"] = {"duration": 1600}
    job["beat"] = [{"stimulus": [*rising, box(30, 1246, 1, 0.45), box(3.5, 1380, 2, 0.5)]}]
    assert_runs_densely(tmp_path, job)


def test_cells_that_fire_by_themselves_have_times(tmp_path):
    cells = {"g_k1": 2.49, "k_o": 8.04, "p_nak": 0, "g_bca": 0.00088, "k_naca": 1490}
    job = tusscher() | {"kind": "forward"}
    job["model"] |= cells | {"na_o": 208, "ca_o": 0.92}
    job["grid"] = {"shape": [600, 1, 1], "spacing": 0.1}
    job["time"] = {"duration": 45}
    assert not np.isnan(Run(tmp_path, job).times).any()
    assert_runs_densely(tmp_path, job)


def test_a_short_stall_keeps_the_bound(tmp_path):
    """The front waits for 5 ms at a step in the conductivity, and then goes on."""
    np.save(tmp_path / "step.npy", np.repeat([0.02, 0.309], [81, 29]))
    np.save(tmp_path / "last.npy", 1.0 * (np.arange(110) == 109))
    job = tusscher(sigma_l="step.npy", sigma_t="step.npy") | {"accept": ["coarse-grid"]}
    job["grid"] = {"shape": [110, 1, 1], "spacing": 0.1}
    job["time"] = {"duration": 55}
    stimulus = {"lo": [0, 0, 0], "hi": [1, 0, 0], "duration": 2, "amplitude": 45}
    job["beat"] = [{"cotangent": "last.npy", "stimulus": [stimulus]}]
    near_dense(tmp_path, job)


def hairpin(folder, length, wall=10):
    """The front comes back along the other side of a wall, by default in tiles that it crossed."""
    x, y, _ = np.indices((240, 16, 1))
    np.save(folder / "mask.npy", (x > length) | (y // 2 != wall // 2))
    stimulus = {"lo": [0, 0, 0], "hi": [2, 1.4, 0], "duration": 2, "amplitude": 0.5}
    return strip(
        grid={"shape": x.shape, "mask": "mask.npy"},
        time={"steps": 6000},
        beat=[{"stimulus": [stimulus], "cotangent": 1}],
        differentiate=["sigma_l"],
    )


def test_a_front_may_come_back_late_through_tiles_that_it_has_not_crossed(tmp_path):
    assert near_dense(tmp_path, hairpin(tmp_path, 220, wall=8)).info["dense_reruns"] == 0


@pytest.mark.parametrize(("length", "reruns"), [(40, 0), (220, 1)])
def test_tissue_freezes_in_a_long_run_unless_a_front_comes_back_late(length, reruns, tmp_path):
    job = hairpin(tmp_path, length)
    for run in near_dense(tmp_path, job), Run(tmp_path, job | {"kind": "forward"}, "--reference"):
        assert run.info["dense_reruns"] == reruns
        assert (run.share < 0.3) == (reruns == 0)
