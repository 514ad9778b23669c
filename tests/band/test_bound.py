"""A gradient that is small beside its terms is computed again densely, and others are not."""

import numpy as np
import pytest
from test_sleeping import Run, dense, error, estimated, runs_once_with_dense_bits, strip


def recorded(folder, times):
    np.save(folder / "times.npy", times)
    return {"observed": "times.npy"}


def well_fitted(folder, times):
    """The points that no front reaches make the residual large, and have no derivative."""
    noise = np.random.default_rng(0).normal(0, 1e-4, times.shape)
    return recorded(folder, np.where(np.isnan(times), 150, times + noise))


def far_off(folder, times):
    return recorded(folder, np.where(np.isnan(times), 150, 1.1 * times))


def cancelling(folder, times):
    cotangent = np.zeros(times.shape)
    cotangent[79:82, 5, 0] = 1, -2, 1
    np.save(folder / "cotangent.npy", cotangent)
    return {"cotangent": "cotangent.npy"}


@pytest.mark.parametrize(("score", "reruns"), [(well_fitted, 2), (cancelling, 2), (far_off, 0)])
def test_all_beats_run_again_if_the_gradient_is_small(score, reruns, tmp_path):
    job = strip(tissue={"fibres": [1, 0, 0] if score is cancelling else [3, 1, 0]})
    times = Run(tmp_path, job | {"kind": "forward"}).times
    job["beat"] = 2 * [{"stimulus": job["beat"][0]["stimulus"]} | score(tmp_path, times)]
    if score is well_fitted:
        runs_once_with_dense_bits(tmp_path, job)
        job = estimated(job)
    run, reference = Run(tmp_path, job), Run(tmp_path, job, "--reference")
    assert run.info["dense_reruns"] == reference.info["dense_reruns"] == reruns
    for name, values in Run(tmp_path, dense(job)).arrays.items():
        assert error(run.arrays[name], values) <= (0 if reruns else 1e-12), name


def test_so_they_do_if_only_a_sources_gradient_is_small(tmp_path):
    job = strip(time={"steps": 2000}, tissue={"fibres": [1, 0, 0], "sigma_t": 0.2})
    job["grid"]["blocks"] = [1, 1, 1]
    site = {"center": [1, 0.4, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5, "pinned": False}
    between = np.zeros(job["grid"]["shape"])
    between[[130, 170], 4, 0] = -1, 1
    np.save(tmp_path / "between.npy", between)
    job["beat"] = [{"stimulus": [site], "cotangent": "between.npy"}]
    run, reference = Run(tmp_path, job), Run(tmp_path, job, "--reference")
    assert run.info["dense_reruns"] == reference.info["dense_reruns"] == 1
    sources = [one.info["beats"][0]["sources"] for one in (run, Run(tmp_path, dense(job)))]
    assert sources[0] == sources[1]


def test_the_result_says_why_it_ran_again(tmp_path):
    job = strip(tissue={"fibres": [1, 0, 0]})
    score = cancelling(tmp_path, Run(tmp_path, job | {"kind": "forward"}).times)
    job["beat"] = 2 * [{"stimulus": job["beat"][0]["stimulus"]} | score]
    estimate = Run(tmp_path, job).info["error_estimates"][0]
    assert estimate["slopes"] > 1 > estimate["drift"] + estimate["kinks"]
