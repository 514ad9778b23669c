"""Rounding the voltage and the adjoint saves bytes, and keeps the bound against the reference."""

import numpy as np
import pytest
from test_sleeping import Run, dense, error, strip


def alternating(times):
    """The terms of the gradient nearly cancel."""
    return times + 3 * (-1.0) ** np.indices(times.shape).sum(0), np.ones(times.shape)


def unreached(times):
    """Most of the residual is where no front comes, and has no derivative."""
    return np.where(np.isnan(times), 1e5, 1.1 * times), np.ones(times.shape)


def weighted(times):
    """Most of the residual is at points that hardly count."""
    light = np.indices(times.shape)[1] % 2 == 0
    return np.where(light, times + 1e4, 1.1 * times), np.where(light, 1e-12, 1)


def beyond_a_scar(times):
    """Past the scar the voltage stays near rest, though it depends on the scar's conductivity."""
    return 1.1 * times, np.ones(times.shape)


@pytest.mark.parametrize("recording", [alternating, unreached, weighted, beyond_a_scar])
def test_the_grain_follows_the_terms_that_have_a_derivative(recording, tmp_path):
    job = strip(tissue={"fibres": [3, 1, 0]})
    if recording is beyond_a_scar:
        sigma = np.full(job["grid"]["shape"], 0.2)
        sigma[72:74] = 1e-12
        np.save(tmp_path / "sigma.npy", sigma)
        job["tissue"] |= {"sigma_l": "sigma.npy", "sigma_t": "sigma.npy"}
        first = job["beat"][0]["stimulus"][0]
        job["beat"][0]["stimulus"].append(first | {"center": [20, 1, 0], "start": 36})
    times = Run(tmp_path, job | {"kind": "forward"}).times
    for name, values in zip(("map", "weights"), recording(times), strict=True):
        np.save(tmp_path / f"{name}.npy", values)
    del job["beat"][0]["cotangent"]
    job["beat"][0] |= {"observed": "map.npy", "weights": "weights.npy"}
    run, reference = Run(tmp_path, job), Run(tmp_path, job, "--reference")
    for name, values in reference.arrays.items():
        assert error(run.arrays[name], values) <= 1e-12, name


def unrounded(folder, job):
    """A cell's parameter that is a field keeps the job from sleeping, and so from rounding."""
    np.save(folder / "tau_open.npy", np.full(job["grid"]["shape"], 120.0))
    return job | {"model": {"tau_open": "tau_open.npy"}}


@pytest.mark.parametrize("dt", [0.025, 0.006])
def test_rounding_moves_a_dense_run_as_little_as_another_order_of_additions(dt, tmp_path):
    job = strip(time={"dt": dt, "steps": int(40 / dt)}, tissue={"fibres": [3, 1, 0]})
    rounded, plain = Run(tmp_path, dense(job)), Run(tmp_path, unrounded(tmp_path, job))
    assert 0 < error(rounded.times, plain.times) < 1e-15
    assert abs(np.nanmean(rounded.times - plain.times)) < 2e-15
    for name in "grad_sigma_l", "grad_sigma_t":
        assert error(rounded.arrays[name], plain.arrays[name]) < 3e-14, name


def test_an_awake_cell_costs_far_fewer_bytes_than_an_unrounded_runs(tmp_path):
    job = strip(grid={"shape": [320, 32, 8], "blocks": [1, 2, 1]}, time={"round_steps": 4})
    np.save(tmp_path / "map.npy", 1.1 * Run(tmp_path, job | {"kind": "forward"}).times)
    job["beat"] = [{"stimulus": job["beat"][0]["stimulus"], "observed": "map.npy"}]
    jobs = job, unrounded(tmp_path, job)
    run, full = (Run(tmp_path, one, "--nodes", 2, "--threads", 1) for one in jobs)
    assert run.share < 1
    sent = [one.info["effort"]["ghost_bytes"] / one.share for one in (run, full)]
    assert sent[0] < 0.8 * sent[1]
