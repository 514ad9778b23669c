"""A looser tolerance computes fewer cells, and replaces only the bound against the dense run."""

import numpy as np
import pytest
from test_sleeping import Run, command, dense, error, strip


def within(job, tolerance):
    return job | {"time": job["time"] | {"tolerance": tolerance}}


@pytest.mark.parametrize("tolerance", [1e-9, 1e-6, 1e-4])
def test_a_gradient_keeps_it_and_is_still_exact(tolerance, tmp_path):
    job = strip(tissue={"fibres": [3, 1, 0]})
    loose = within(job, tolerance)
    run, reference = Run(tmp_path, loose), Run(tmp_path, loose, "--reference")
    assert reference.share == run.share < 0.95 * Run(tmp_path, job).share
    for name, values in Run(tmp_path, dense(job)).arrays.items():
        assert error(run.arrays[name], values) <= tolerance, name
        assert error(run.arrays[name], reference.arrays[name]) <= 1e-12, name
    command("verify", tmp_path, loose)


def test_a_fit_steps_with_a_looser_one_and_ends_with_the_job_s(tmp_path):
    job = strip(tissue={"fibres": [3, 1, 0]}) | {"kind": "forward"}
    job["beat"] = [{"stimulus": job["beat"][0]["stimulus"]}]
    np.save(tmp_path / "times.npy", 1.1 * Run(tmp_path, job).times)
    fit = job | {"kind": "fit", "beat": [job["beat"][0] | {"observed": "times.npy"}]}
    table = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}, "iterations": 10}
    table |= {"coarse": False, "pinned": True}
    loose = Run(tmp_path, fit | {"fit": table})
    tight = Run(tmp_path, fit | {"fit": table | {"tolerance": 1e-12}})
    assert 0 < error(loose.arrays["sigma_l"], tight.arrays["sigma_l"]) < 1e-4
    np.save(tmp_path / "fitted.npy", loose.arrays["sigma_l"])
    again = dense(job) | {"tissue": job["tissue"] | {"sigma_l": "fitted.npy"}}
    assert error(loose.times, Run(tmp_path, again).times) <= 1e-12


def test_trial_steps_freeze_in_a_long_run_unless_it_is_paced_again(tmp_path):
    (first,) = strip()["beat"][0]["stimulus"]
    table = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}, "iterations": 2}
    steps = []
    for start in 10, 400:
        beat = {"stimulus": [first, first | {"start": start}]}
        job = strip(grid={"shape": [200, 8, 1]}, time={"steps": 9000}, beat=[beat], accept=["all"])
        np.save(tmp_path / "times.npy", 1.1 * Run(tmp_path, job | {"kind": "forward"}).times)
        job |= {"kind": "fit", "beat": [beat | {"observed": "times.npy"}]}
        fit = Run(tmp_path, job | {"fit": table | {"pinned": True}})
        tight = Run(tmp_path, job | {"fit": table | {"pinned": True, "tolerance": 1e-12}})
        assert error(fit.arrays["sigma_l"], tight.arrays["sigma_l"]) < 1e-4
        steps.append(fit.info["effort"]["cell_steps"])
    assert steps[0] < steps[1] / 10


@pytest.mark.parametrize("model", ["mitchell-schaeffer", "aliev-panfilov"])
def test_a_trial_s_loss_keeps_it_in_a_long_run_near_a_fit(model, tmp_path):
    beat = {"stimulus": [strip()["beat"][0]["stimulus"][0] | {"radius": 3}]}
    grid = {"shape": [120, 4, 1], "spacing": 0.5, "blocks": [1, 1, 1]}
    job = strip(grid=grid, time={"dt": 0.1, "steps": 3600}, model={"name": model}, accept=["all"])
    truth = Run(tmp_path, job | {"kind": "forward", "beat": [beat]}).times
    np.save(tmp_path / "times.npy", truth * (1 + 0.3 / truth.max()))
    job |= {"kind": "fit", "beat": [beat | {"observed": "times.npy", "offset": 0}]}
    table = {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.5]}, "iterations": 1}
    table |= {"coarse": False, "pinned": True}

    def first_loss(keys, tolerance):
        fit = keys | {"fit": table | {"tolerance": tolerance}}
        return Run(tmp_path, fit).info["history"][0]["loss"]

    right = first_loss(dense(job), 1e-12)
    for tolerance in 1e-8, 1e-6, 1e-4:
        assert abs(first_loss(job, tolerance) / right - 1) <= tolerance


def test_coarse_passes_are_judged_in_a_narrower_band_unless_the_fit_has_a_tolerance(tmp_path):
    grid = {"shape": [320, 48, 1], "spacing": 0.1}
    job = strip(grid=grid, time={"dt": 0.02, "steps": 2500}, tissue={"fibres": [3, 1, 0]})
    beat = {"stimulus": job["beat"][0]["stimulus"]}
    job |= {"kind": "forward", "beat": [beat]}
    noise = np.random.default_rng(1).normal(0, 0.1, grid["shape"])
    np.save(tmp_path / "times.npy", 1.1 * Run(tmp_path, job).times + noise)
    job |= {"kind": "fit", "beat": [beat | {"observed": "times.npy"}]}
    table = {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.1]}, "iterations": 2}
    table |= {"coarse": 2, "pinned": True}
    rough = Run(tmp_path, job | {"fit": table})
    given = Run(tmp_path, job | {"fit": table | {"tolerance": 1e-5}})
    first, right = (fit.info["history"][0]["rms"] for fit in (rough, given))
    assert 0 < abs(first - right) < 1e-4 * 50
    assert error(rough.arrays["sigma_l"], given.arrays["sigma_l"]) < 2e-3
    assert rough.info["effort"]["cell_steps"] < 0.95 * given.info["effort"]["cell_steps"]
