"""A gradient keeps its bound where a front nearly fails, and runs only once where none does.

ADHEX_HIDDEN_PATHS=FIRST-LAST asks for other seeds.
"""

import os

import numpy as np
import pytest
from hidden_paths import HiddenPath
from test_sleeping import Run, command, dense, near_dense, strip

FIRST, LAST = map(int, os.environ.get("ADHEX_HIDDEN_PATHS", "2-6").split("-"))
LINGERING = 1029  # A cell at its scar waits for 100 ms.


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_a_random_one_keeps_its_bound_and_the_reference_decides_alike(seed, tmp_path):
    path = HiddenPath(seed, tmp_path)
    job = path.scored([Run(tmp_path, dense(path.job)).times])
    run, reference = near_dense(tmp_path, job), Run(tmp_path, job, "--reference")
    assert run.info["dense_reruns"] == reference.info["dense_reruns"]


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1, 5))
def test_so_does_one_whose_run_outlasts_the_plateau(seed, tmp_path):
    """A second site may fire into tissue that is fresh, excited or about to recover."""
    path, random = HiddenPath(seed, tmp_path), np.random.default_rng(seed)
    job, grid = path.job, path.job["grid"]
    job["model"] = {"name": "mitchell-schaeffer", "tau_close": random.uniform(130, 170)}
    job["time"]["steps"] = int(random.uniform(200, 500) / job["time"]["dt"])
    site = {"center": list(grid["spacing"] * (random.random(3) * grid["shape"] // 1)), "radius": 3}
    site |= {"start": random.uniform(0, 170), "duration": 2, "amplitude": 0.5}
    job["beat"][0]["stimulus"] += random.integers(2) * [site]
    near_dense(tmp_path, path.scored([Run(tmp_path, job).times]))


def test_a_cell_lingers_near_its_threshold(tmp_path):
    path = HiddenPath(LINGERING, tmp_path)
    path.bring_near_block(lambda job: Run(tmp_path, job).times)
    job = path.scored([Run(tmp_path, dense(path.job)).times])
    for beat in job["beat"][0], path.job["beat"][0] | {"cotangent": 1}:
        assert near_dense(tmp_path, job | {"beat": [beat]}).info["dense_reruns"] == 1


@pytest.mark.parametrize("key", ["observed", "cotangent"])
def test_a_smooth_outline_and_an_ordinary_scar_need_no_rerun(key, tmp_path):
    x, y, _ = np.indices((200, 64, 1))
    np.save(tmp_path / "mask.npy", abs(y - 32 - 10 * np.sin(x / 30)) < 20)
    np.save(tmp_path / "sigma.npy", np.where(np.hypot(x - 70, y - 36) < 12, 0.03, 0.3))
    site = {"stimulus": [{"center": [0, 6.4, 0], "radius": 2, "duration": 2, "amplitude": 0.5}]}
    job = strip(
        grid={"shape": x.shape, "mask": "mask.npy", "blocks": [6, 4, 1]},
        time={"steps": 1800},
        tissue={"sigma_l": "sigma.npy", "sigma_t": "sigma.npy", "fibres": [2, 1, 0]},
        beat=[site],
    )
    times = Run(tmp_path, job | {"kind": "forward"}).times
    np.save(tmp_path / "score.npy", 1.02 * times if key == "observed" else np.nan_to_num(times))
    job["beat"] = 2 * [site | {key: "score.npy"}]
    for run in near_dense(tmp_path, job, "--nodes", 2), Run(tmp_path, job, "--reference"):
        assert run.info["dense_reruns"] == 0
        assert run.share < 0.8


@pytest.mark.parametrize("seed", [817638528, 183054105])
def test_a_front_that_waits_for_a_few_ms_is_not_taken_to_have_the_dense_bits(seed, tmp_path):
    checks = command("verify", tmp_path, HiddenPath(seed, tmp_path).job)["checks"]
    assert {check["tolerance"] for check in checks if "dense" in check["name"]} == {1e-12}


def test_nor_is_one_whose_only_late_crossing_comes_in_the_runs_last_step(tmp_path):
    """The first cell beyond the strand's end waits for 12 ms."""
    job = HiddenPath(28687, tmp_path).job
    for name in "sigma_l.npy", "sigma_t.npy":
        np.save(tmp_path / name, 1.169 * np.load(tmp_path / name))
    before, beyond = Run(tmp_path, dense(job)).times[112:114, 0, 0]
    assert beyond > before + 10
    job["time"]["steps"] = int(beyond / job["time"]["dt"]) + 1
    checks = command("verify", tmp_path, job)["checks"]
    assert {check["tolerance"] for check in checks if "dense" in check["name"]} == {1e-12}
